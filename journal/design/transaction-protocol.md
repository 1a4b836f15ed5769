# The protocol between the shards of a transaction

This analysis is model-labelled. [The manual](../../docs/internals/transactions.md) has the protocol, and [another entry](transactions.md) its state machine and roofline.

## What each mechanism gains

8 nodes and 20,000 shards on one machine with 32 cores, with a 1.5 ms link: `twinkv bench --workload transfers`, 4 or 5 s after a warmup. Three alternating runs each, none with a wrong answer.
A put had a p50 of 2.86, 2.75 and 2.65 ms at 500/s. The branch `classic-commit` has the first two variants, and no switch for them exists.

| Variant | Commit | p50 at 500/s, ms | Transfers/s in a closed loop |
|---|---|---|---|
| Classic: the answer follows the decide, and all locks are exclusive | 0fa8a1bd | Overloaded: 113 to 118/s succeed, and about 500 time out | 397, 396, 394, with 16 in flight |
| With escrow | 1344373a | 6.73, 6.38, 6.57 | 57,400, 62,600, 59,900, with 2,400 |
| With escrow and the early answer | 4a19443e | 3.79, 3.88, 3.43 | 71,600, 64,100, 73,100, with 2,400 |

Escrow multiplies the rate by 150. The early answer takes 42% off the latency, and so adds 20% to a closed loop. Both classic variants keep the fences, which they do not need.

The last commit also had these figures:

| Measurement | Result |
|---|---|
| Evenly used accounts, 2,400 in flight | 70,500, 69,400 and 73,100/s, so the skewed load reaches 92% to 102% of that |
| A settlement of 2,000 accounts beside 30,000 transfers/s | p50 48, 41 and 40 ms, at most 54 ms. No transfer failed |
| The hot account's leader is killed at 30,000 transfers/s | Longest stall 455, 386 and 496 ms. No transfer failed |
| 9,990 accounts, in about 7,900 shards, beside 1,000 transfers/s | p50 65 ms, at most 89 ms, in one run on a shared machine |

## Decisions

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Which requests take the protocol | A flag from the stream server, which decodes each command anyway | Decoding on the event loop would slow every write |
| Conflicts | The leader appends first, and queues only what the state machine returns as locked, or what shares a key with a waiter | Counting unapplied proposals as holders decodes and indexes every part on the loop |
| An uncertain addition | It waits until its keys have no intent. All such waiters are then appended together | One at a time would take a commit each for an account near its bound |
| A vote that does not come | The attempt aborts only once it blocks a request. Its successor prepares the missing shards first | A fixed timeout aborts everything during a mode switch, frees keys that nobody needs, and makes later rejections uncertain |
| A lost message | A poll. The prepare is repeated only if the leader does not know it | A repeated prepare has up to 4 MiB, and can turn a rejection into a vote |
| The home's answer to a query | From memory, after a commit in its term, and never for a later term | A linearizable read adds a round trip and no safety: every answer is a committed fact |
| A get during a vote | A counter of the shard's votes invalidates the lookup, which is then repeated under a hold | Registering each get with its key costs every read of a shard with transactions |
| A hold that times out | It withholds nothing until the intents that blocked it have ended | Repeating it after a pause would stall a hot account again and again while one home is down |
| The lookup of a wide request's ID | The home's prepare goes first | A step of its own costs the same commit, and one more entry |
| A shard without a leader | One probe for all attempts. They prepare that shard first, and count as blocked for the limiter | A prompt refusal would fail transfers in an ordinary failover |
| Two leaders without a path | The node that names the unreachable leader relays, once it has done so for 1 s | Relaying at once would send to a dead leader that the other node has not yet suspected |
| Heartbeats | A node adds the leaders that its transactions need | All pairs of a site, in every cluster. The first transaction to a new node now waits for a heartbeat instead |

## The event loop

At the peak, the loops of the leaders were the limit: about 75 µs for each transfer, summed over its nodes, mostly in cache misses. Commit 0847973c finds an attempt by its sequence number, checks only
old attempts, indexes prepares only when an abort needs that, and reuses requests. Its gain was not measured by itself.

It also fixed a wrong guess. A granted waiter stayed in the queue until its result arrived, so that nothing could overtake it. One wait then put every later addition of the hot account through the
queue for good, which took 17% of that node's loop.

The coordinator and the participant still run serially. Only the Raft work of their entries uses parallel steps.

## Limits

- A key that transactions lock exclusively serves about 180 of them a second: 45% of the first variant. Beyond that, its waiters hold their other keys, and the total rate fell to under a third.
- A get of a hot account delays its transfers by up to two commits. A scan without a tag does that to each shard that it reads.
- Not tried: delaying decides and resolves until a prepare starts a round. That may lower the p50 at light load, but lengthens each lock, and each read that follows its own write.
