# Java and Python clients

## Problem

Each application wrote its own retries. The outcome of earlier attempts and the recovery token are easy to get wrong.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Protocol | HTTP, with Python's standard library and with `java.net.http` and Gson | gRPC, which needs generated code and about twenty jars |
| State of a write | In the `Transaction`: its request ID, its token, and whether an attempt is unresolved. Committing the object again is safe | In the call, which loses all three at a timeout |
| `recovery_token_changed` | Take the new token, unless the caller required one or the transaction has had a result. With the caller's request ID, [only in the next commit](../bugs/paused-http-client-revives-rejected-write.md) | Always failing, which gives every application a retry loop again |
| A failed connection | `outcome-unknown`, even if it was refused | Telling them apart, which `java.net.http` does not allow after its own retries |
| Routing | The next endpoint after each failure. A proxy provides the leader routing | A shard map in each client |

`clients/test/cases.json` has the retry rules for both.

## Open

- Neither client has batches or snapshot reads, and Java has no Maven coordinates.
- TLS has been tried only by hand. The Java examples no longer exercise generated gRPC classes.
