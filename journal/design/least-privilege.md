# Prefixes, revocation and the access log

## Problem

Every certificate covered all keys, monitoring needed the read role, one certificate could be withdrawn only with its authority, and a scan left no trace.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where the prefixes are | Further `OU` values of the subject. Earlier binaries require exactly one, so they refuse the certificate | A URI name or an extension, which they would ignore during an upgrade. A table in the cluster, which a promotion could roll back |
| Where they are checked | In the stream session, and in `guardedClient`, which is the only client that a gRPC or HTTP handler gets | Passing the identity with each forwarded request: a new frame format, for nodes that trust each other anyway |
| What is revoked | A name, permanently | A serial number, which misses the certificates that `cert rotate` has replaced. A time, because `NotBefore` is backdated by an amount that another authority chooses |
| Where revocations are | The settings, which every node stores and a promotion copies. The command reads them back from each node | A file beside `ca.crt`, which needs a copy to every server |
| Where the log goes | stderr, like all logs | A file with rotation: a flood would rotate other callers' lines away, so it needs the same budget, and adds a writer to the data disk |
| Floods | A token bucket for each identity, and merging beyond it | One limit for a listener, which dropped refusals and let one caller hide another |

The log takes a mutex for each event and writes from a timer, so gRPC's tap handle does not block. A stream session adds its totals once for each batch.

## Request IDs

A shard has one set of request IDs, so a certificate for `a/` could use up `payment-17` before the one for `b/` sent it, and learn from `request_id_reused` that it had been sent.
It could also read a node's generated ID in an error, and use up the next ones of all callers.

| Option | Result |
|---|---|
| Scope IDs by certificate name or by prefix | A retry with a replacement certificate, or by an operator, applies twice. That is worse than a refused write |
| Scope them by the first key, for all callers | Independent of the certificate, but it changes stored IDs across the upgrade, in backups and in exports, and loses `request_id_reused` within a tag |
| Execute a colliding write under a derived ID | Once the first record has expired, a retry takes the plain ID and applies twice |
| **Check the ID like a key**, and exempt random UUIDs and generated IDs | No format changes, and every retry applies once. An application with chosen IDs must prepend its prefix, and learns so from its first write |

A node generates a new series of IDs for each write of a caller with prefixes.

## Missed revocations

A restarted node served a certificate for 3 s after it had learned of the revocation: a poll of 0.5 s, and then the revalidation of the connection after 2 s.
A request could also wait for the node's admission, and run afterwards. Now the node passes its settings to the credentials before it publishes a topology, and each
request reads its name's flag. Calls that need no admission, such as a fence, are covered by delaying the handshake until the admission, for at most 2.75 s.
A longer wait would delay the operator of a site that has no controller leader, and the first test with it still failed: without a controller leader,
the node began to serve snapshots after 2 s, and forwarded 6 puts before its peers admitted it. So each answer to its query has the revoked names too.
A rebooted node sends no such query. It keeps its old list until a controller leader returns, which `cert revoke` has announced with exit code 1.

The controller's poll carries the names to the arbiter, which stores them. An arbiter with a new disk has them after one poll.

## Cost

The reference workload at 10,000 operations a second for 15 s, with TLS, 4 nodes and 64 shards, on a machine with a load average above 100. In alternating runs, the nodes used
14.9, 14.4 and 13.6 s of CPU before the change, and 15.4, 14.5 and 13.4 s after it: 0.8% more in total, which is within the noise.

On an idle 32-core machine, `DEV_FLAGS=--tls CERTIFICATE_PREFIX=bench/ bench/targets.sh reference` alternated with a build whose `NewGuard` returns nil:

| | Server CPU per write | Write p99 |
|---|---|---|
| Without checks and log | 226, 210 and 213 µs | 21, 21 and 33 ms |
| With them | 205, 208 and 211 µs | 17, 17 and 22 ms |

The cost is below the noise, which is about 3%.

## Further rules

- If a fence or a promotion names another certificate than its caller's, the history event adds `as stated by certificate NAME`. Without TLS, no name is verified.
- The keys of TLS session tickets exist only in memory, and a change of a server's files invalidates its tickets.
- `go test ./test/e2e/security` calls every endpoint with every kind of certificate, and replaces the authority under load.
