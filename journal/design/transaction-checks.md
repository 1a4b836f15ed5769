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

## Expiry, tokens and resolutions

| Option for a counter with a `ttl` | Judgment |
|---|---|
| An expiry step in the search | Not built. It can occur between any two calls, and observations would no longer be free |
| **A counter outside the search, with one bit for each write** | Chosen. A scan names the writes since the last put or expiry, so pairs of writes suffice |

The ledgers permit any conflict, so they cannot find a false one. `TestRandomInterleavingsReturnWithAcknowledgedValues` permits none. It was written to break `deferPrepares`, and did not, although 2 of 90 seeds fail without that function.
In 1 of 180 seeds it found that a returned sum overtook a returned part, which made the later puts of that key `key_changed`. The record of each rebased sum corrects that too, so a wait for the part was removed again.

The first resolutions of the random recoveries booked one transfer twice: a `restore` of the old site's backup had brought it back, and its request ID had expired. A warning in the manual was the first answer,
but each shard already stores the range of such a restore for `apply`. A resolution now checks its additions against that, and ends with `restored`. The check is by epoch for the backup of the export's own
generation. It refuses needlessly after a backup of another generation, which may have executed the transaction, and after a restore that was undone. A salvage that drops the range defeats it.

## Sweeps

Eleven of 3,000 recovery seeds from 96000000 failed on commit 0e2b9e3e. Each seed passes there with the corrections, and each bug has a directed test and a mutation.

| Seeds | Failure | Cause | Correction |
|---|---|---|---|
| 96000027 | The run of `apply` lists a `possibly_rejected` that the dry run does not | A bug. After a salvage, the shard took the export's own rebased sum for a client's possible retry | Each rebased sum is recorded as renumbered, as the parts of transactions were |
| 96000536, 96001681 | `restore` refuses, because a client wrote a key | A bug. The part of a transaction from before the command was written after its snapshot, which has the value but not that version | A restore or a revert waits for the intents from before its begin. A second snapshot would cost every restore a round, and the new version in the snapshot could hide a concurrent addition |
| 96001853 | Two forced shards have no majority behind a cut link | A bug. The only other primary node had the log-only replica of a removed member, and refused the second voter | `dr recover` replaces such a replica. `dr import` does not, because its source may prove corrupt |
| The directed test of that seed | The same | A bug. A reused log-only voter that lagged began to copy the data. It accepts only an image with the forced configuration, whose commit needed that voter | It copies only once it has applied that configuration |
| 96002295, 96002614 | `possibly_rejected` after a second promotion | The model. The later export came from the history, which has no rejections, so a rejected debit could otherwise return | Predicted for `lacks_rejections` as for `merged`. Exporting the old site's tombstones would remove these conflicts; that is not built |
| 96000845 | `possibly_deleted` after a salvage | The model predicted it only without a second promotion | Predicted |
| 96001257, 96002169 | The dry run differs from the run | The checker could not tell a transfer from a transaction with the same version | The output has `multi_tag` |
| 96002599 | A shard is unavailable after a refused fence | The model. The site was lost after the switchover had moved all shards, and the test had also stopped a second voter | The test starts that node, and still requires commits without the lost site |
| 96000391 | The search reaches its limit | The checker. An order exists: its first transaction had no answer, and was tried last | One that a read shows precedes the writes of a counter that it requires to be absent |

On commit b9b89923, seed 95000447 of 600 had a `dr import` that left out a shard with a damaged record. That was right: the test damages a key only if a running replica has it, and took a log-only one for that.

The next 3,000 recoveries, from 97000000 and with those corrections, had 8 failures. Smaller runs found four more.

| Seeds | Failure | Cause |
|---|---|---|
| 97000569 | No export has a part of an acknowledged transfer | [A bug that lost data](../bugs/undone-intent-lost.md) |
| 97002304 | The run of `apply` lists an `earlier_conflict` that the dry run does not | A bug. A restore had imported the result of an addition, so the shard did not rebase it. The dry run now infers that from the absent preview |
| 97000416 | A restore is in only one shard after a plain promotion without a node | The model lacked this documented outcome |
| 97000362 | `dr audit` lists partial transactions | The model ignored a confirmed split if that promotion interrupted a restore |
| 97001925, 97002006 | Wrong keys, and the replay of an absent write | The model, for a request that was executed again after its deduplication window |
| 97000096 | No conflict is listed after a restore | The model. The restore had brought back an earlier execution of that request |
| 97001803 | A nil topology | The test, after all nodes had restarted |
| 7078 | An incremental backup scans | The model. The only node that knew the base was down |
| 7162, 7170 | `dr fence` refuses | The model, by their logs: the test had stopped a node that the fence needed. They were not replayed with the corrections |
| 7149 | `dr import` leaves out a shard | Not examined. It has the symptom of 95000447, and preceded that correction |

Of 3,000 random fault runs from 97000000, one failed: an injected read error stopped a node within an entry with steps. The test permits such a stop, but did not recognize its error.

The next 3,000 recoveries, from 98000000, had ttls, tokens and resolutions in their ledgers. Four failed, and the three model errors pass with their corrections.

| Seed | Failure | Cause |
|---|---|---|
| 98001532 | The retry of a transfer gets `partly_reverted` | An open bug, which the README lists. A revert had undone a restore, and the request had been executed on both sides of that |
| 98001004 | A returned addition to a counter with a ttl writes nothing | The checker. The counter had expired, but a restore had removed the receipt of its put |
| 98002244 | `request_repeated` after a second promotion | The model predicted it only without a second promotion. The promoted site still remembered an earlier rejection |
| 98001237 | A forced shard has no majority behind a cut link, with `--no-wait` | The model. Between two runs of the command, a removed log-only replica had copied the data, so its node could host no second voter |

The last sweep ran on commit 983d66e7, from seed 99000000. Nothing was corrected after it.

| Test | Passed |
|---|---|
| `TestRandomFaults` | 3,000 of 3,000 |
| `TestRandomRecoveries` | 2,998 of 3,000 |
| `TestRandomPromotions`, `TestRandomOutagePromotions`, `TestRandomExports`, `TestRandomSalvages` | 1,002 of 1,002 each |
| `TestRandomPaymentsReturnOnce` | 835 of 835. The run of the first 167 reached its time limit |
| `TestRandomFaultsKeepFeedExact` | 1,000 of 1,000 |
| `TestRandomPromotionsKeepFeedExact` | 998 of 1,000 |
| `TestRandomDrillsKeepFeedExact` | 449, until the test process panicked. In processes of 4 seeds, 936 passed, 1 failed and the others did not finish |
| `TestReadsContinueWhileAsyncIsBlocked` and the tests of `storage/engine`, from seed 0 | 1,000 of 1,000 |
| The other random tests | Not run, or not finished in time |

| Seeds | Failure | Diagnosis |
|---|---|---|
| Recovery 99001011 | A scan times out for a minute after transient read errors on both replicas | An open bug, which the README lists. No shard has a stored intent, so the leader's memory probably blocks the read |
| Recovery 99002151 | `apply` neither puts back nor lists a transaction | By its log, a gap of the model. The retry had succeeded, so `apply` skipped it as documented, although a revert of that ledger had removed the retry |
| Feed promotions 99000026, 99000432 | A consumer is refused, because a promotion may have dropped writes of its snapshot | By their logs, a gap of the model. Both promoted a minority with two nodes declared dead, for which the manual states `changes_lost`. `excuseLostDisks` is unchanged |
| Feed drill 99000870 | `apply` stops and asks for another run. The panic was that assertion, on the parent test | An open bug, which the README lists. The second run succeeds, and the feed stays exact |

## Not covered

- The simulated clients bypass the router. The independent check uses every interface.
- Ledgers have no conditions on expiring keys, no overflows or values that are no integers, and no retry after the deduplication window.
- With ledgers, the random recoveries restore only all keys, and revert no part of a ledger. They `--apply` only conflicts across tags without conditions.
