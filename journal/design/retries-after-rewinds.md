# Retries of multi-tag transactions after a restore or a revert

## Problem

The home decided a retry with invented keys for the other shards: one inside and one outside each reverted prefix. That refused whole transactions. Where the home had no rewind with a prefix, it executed a partly present one again.

## Options

| Option | Judgment |
|---|---|
| Invent more keys, from the scope of a restored request ID | Refuses more whole transactions, and misses the keys that `--overwrite` keeps |
| Add a receipt for each request ID in a restore into more shards | Doubles the imported records, and repairs only that case |
| Send all keys to the home | Each prepare grows, and the home lacks the other shards' lists of kept keys |
| Read all receipts in every prepare | One more lookup for each part of every transfer |
| **A second attempt in which each shard judges its own keys** | Chosen. Only a retry of a removed success pays for it |

## Choice

Each step has a `RetryRule` in two spare bits of its kind, so earlier entries keep their results, and no entry of a first execution grows.

- The first attempt lets the home answer with a success that its own keys have. The inspection then asks the other shards, as before. It also asks the home if the decide of a rejection has found the success, because that knows only the first key.
- For any other remembered success the home answers `partly_reverted`, which the coordinator does not pass on. A hint beside a vote would not do: the next leader commits an attempt that has all votes.
- The second attempt prepares the home first. The other shards read all receipts, and the copies of the request ID that a restore into more shards has left.
- A shard has one receipt for a command in each period. The second attempt first copies it among the request IDs, because a later revert can bring the first execution back.

One function, `checkMultiTagSplit`, decides whether a command that leaves some keys alone is refused. It takes the usage of both the cluster and the backup.

## Left

A backup by the binary of version 4 shows multi-tag transactions only through their request IDs and receipts. One that it took after those had expired looks like a backup without any. Nodes now refuse that binary.
