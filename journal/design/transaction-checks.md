# Checking transactions across tags

The existing checkers need no search: versions order the writes of a shard. A transaction across tags returns no version and no sum, and concurrent additions have no order at all.

## Options

| Option | Why not, or what it gave |
|---|---|
| Conserved totals only | Misses stale reads, wrong rejections, write skew and a transfer that is lost whole |
| A dependency graph from reads | Cannot judge a bound or a rejection, which depend on the sum at one instant |
| Porcupine on the whole history | A fault leaves dozens of commuting additions open, and the search is exponential in those |
| **Many small ledgers, each with an exact search** | Chosen. Ledgers share shards, so the protocol still sees their contention for logs and leaders |

Each transaction increments a receipt in each account that it writes. A scan then names the transactions that it reflects, and a second execution is visible even if the balances are plausible.
Conditions compare the set of writers, because the model cannot know versions. A recovery ends a segment: a read of all keys must be a cut of the old one, and is the initial state of the next.

## What the search needed

A search that visits 200,000 states fails the test, so each of these was a false alarm first. All came from segments after a promotion or an `apply`, where most calls have no end.

| Step | False alarms after it |
|---|---|
| Observations are taken at once; a write waits for the reads that lack its receipt | 6 in 700 promotions |
| A write waits for the conditions that it would falsify, and the last writer of a register for the others | 0 of those 6; then 2 in 60 recoveries with `apply` |
| Unknown outcomes that no read shows are tried last, with a growing budget | 3 in 700 such recoveries, and 1 in 704 ledgers on real processes |
| Only the next 3, 6 and 10 writes in the order of their first acknowledgments are tried first | 1 in 3,000 recoveries, half of them with ledgers |

## What it found

| Bug | Found by |
|---|---|
| The default promotion during a switchover removed acknowledged writes, and reported `no-data-loss` | The independent check |
| After a restore that merged shards, a retry got `partly_reverted` | 3 of 60 recoveries |
| After a restore into a new cluster, the retry of an applied transaction was answered with a rejection | 2 of 80 recoveries |
| The export of an idle shard was unproven, although no dropped entry preceded its history | 1 of 80 recoveries |
| During a switchover, a both-sites transaction was acknowledged in async although only the old primary site had one prepare. Its vote preceded the call, and its epoch was of sync. The answer now waits for a floor in async | 2 of 3,000 recoveries |
| The export from a history with parts panicked | 5 of 50 promotions |

The sweeps also found three bugs without transactions. Of equal logs, `dr recover` chose one in the secondary site. The only voter of an imported shard gave its second vote to the secondary site. A
repeated `revert` skipped shards without the flag. Locks, escrow, fences and held gets had no failure.

## Sweeps

No random test has passed 3,000 new seeds on the final code. These recovery seeds fail on commit 0e2b9e3e, and are not fixed:

| Seeds | Failure | Diagnosis |
|---|---|---|
| 96000536, 96001681 | A `restore` refuses, because a client wrote a ledger's key meanwhile | Probably a transaction with an unknown outcome that was resolved late. The test should wait for the intents |
| 96001257, 96002169 | The checker reports that the dry run of `apply` differs from the run | A checker error: both list the same conflicts, at a version that an attempt shares |
| 96000027 | The run of `apply` lists a `possibly_rejected` conflict that the dry run does not | Real, cause unknown |
| 96000845 | `possibly_deleted` after salvages is not predicted | Documented behavior that the model lacks |
| 96002295, 96002614 | `possibly_rejected` after a second promotion is not predicted | Cause unknown. The conflicts are listed, so no write is lost silently |
| 96001853 | Two forced shards have no majority behind a cut link | `dr recover` exits while they have one voter in each site and a learner. It has no ledgers |
| 96002599 | `dr fence` refuses for the lack of a majority, during a stalled switchover whose old site still leads a shard | Not examined further |
| 96000391 | The search reaches its limit | Whether an order exists is unknown |

On an earlier commit, seed 95000447 of 600 had a `dr import` that left out a shard with a damaged record, which the model did not predict.

## Not covered

- The simulated clients bypass the router, and send no recovery token. The independent check uses every interface.
- Ledgers have no expiring keys, overflows or values that are no integers, and no retry after the deduplication window.
- With ledgers, the random recoveries restore and revert only all keys, and run no resolution.
