# What the sweeps of new seeds found

About one seed in 1,000 failed. Each cause below has a scripted test, most of them in `test/sim/sweep_regression_test.go`.

## The layout is not the membership

An empty directory was admitted although a shard needed its earlier disk (I11). A repair had already removed the node from the layout, so only a
follower's survey answer protected it. The survey's ID changed when another waiting node stopped, and for one report interval no answer counted.

| Option | Result |
|---|---|
| Wait until every running node has answered | Fails if the shard's replicas are down |
| Also wait for the nodes of each layout | Fails once repairs have replaced those too |
| Require a leader's answer for every shard | Chosen. A new disk now waits while any shard is unavailable |

A node that has quarantined its store keeps the old rule, because its earlier disk is gone in any case.

## A rollback past the creation of a replica

A disk was verified when no replica compared its log, which is trivially true of a replica that the rollback erased. No seed showed it, but a script
produced `no-data-loss` with such a disk counted as current. Starting a log comparison for each new replica would have raised terms and deposed leaders. Delaying only
the verification changes no vote. It relies on the layout, so it misses a replica that was created and unassigned within the 2 s between two witnesses.

## Old disks forget any number of states

With a secondary site restored from copies that were four outages old, the report ended at state 5 and the new generation started at 8, but 13 had been
used. Listing 100 further IDs would cost 2 million numbers at 20,000 shards and still be a guess, so the report has a flag instead. The new generation
skips 99 IDs, so that amendments can name the forgotten ones. Beyond 33 forgotten outages, only the generation tells the IDs apart.

The same script found that the returning controllers' witnesses made all three promoted controllers discard their disks. Those witnesses now end with
their generation, as those of storage nodes did.

## Liveness

- A delta exchange for a shard of one chunk closed its snapshot after the first answer. Under writes it started again for ever.
- A switchover waited for the shards of a removed node, and the repair waited for the switchover.
- When the other site refused connections, a leader lost contact before its successor's last heartbeat had expired, and handed over. With async
  blocked the successor served no reads: 16 of 30 simulated site kills, and none of 60 afterwards. A leader that really fails while async is blocked
  still takes its shard's reads with it.
- The successor of a replaced voter displaced the log-only voter instead of joining it, which left two voters during a link outage.
- The layout's voter never returned to a source in its own site that had timed out once.
- A replica with unreadable history could send no snapshot, although it had every key (8015756, 8001852; see `damage-repair.md`).
- The primary site got new addresses before the bootstrap. The running secondary nodes dialed the old ones, and no controller dialed them (8501342).

## Faults that the harness must not ask to be masked

- Two damaged replicas, and two intact ones behind the trimmed log. The same record may be unreadable in both, so no repair exists. The harness checks
  that condition on the disks, and then follows the salvage runbook. Merging two replicas with different damage would save some of these cases; it is not built.
- A copy of a directory runs on another host, every witness of it burns, and the original returns with its watermark. No input differs from that of a
  restart. The harness reboots the host in that case. `TestPromotionDetectsOriginalOfClonedDisk` shows that nodes or controllers of the surviving
  site each suffice without a reboot. Distrusting every watermark that no controller has confirmed would close the case, but each process restart during
  a disaster would then turn `no-data-loss` into `possible-data-loss`.

## Waits that were right

In five seeds the cluster waited for an operator, and the harness had missed that it was one.

| Seeds | Cause | Change |
|---|---|---|
| 6008047, 1969 | A directory was cloned before its first start, so the return to the original wiped it. A rebooted voter waited for that disk (I9) | The harness gives the waiver, as after any wipe. `disk-missing` had advised a forced recovery, and now names the waiver first |
| 6009392 | An intact log reached the first retained index, but with entries of a deposed leader | The harness compares terms before it expects a repair without a salvage |
| 9294 | Two of four controller voters had joined on empty directories, and both mounts hid those at once. The guess of address changes was wrong | The rule against hiding several admitted directories covered only storage nodes. The manual now has the way back |
| 8011609 | Two of four secondary disks were replaced, and then all controllers restarted | The harness confirms that no promotion took place whenever half of a site's disks may be lost. Half of the nodes would intersect any majority of the same node set, but not one of an adjacent set |

## Cost of a seed

Each commit recovers a copy of the voters' synced logs, and those copies were 40% of all allocated bytes. CPU seconds for 24 seeds, one run each on a loaded machine:

| Change | CPU | Memory on 4 cores |
|---|---|---|
| None | 34.1 | 487 MB |
| Copy files on write; reuse one block for the spare segments | 24.8 | 463 MB |
| Also a GC target of 400% | 18.1 | 962 MB |

Replaying the logs is still 23%. An incremental replay would no longer run the recovery code at every commit.

## A refused disk was recovered first

Seeds 3718, 4763, 8007490 and 6109555: the log was synced and its torn batch erased before anyone read the owner. The replay now fails at the first
record of another process. On real processes the ballast and Pebble also came first, so the daemon reads the log up to that record before it opens them.
The check compares every byte of the log now, instead of its last sequence.

A cluster file has no cluster ID, so nothing local tells two clusters of one name apart.

| Option | Judgment |
|---|---|
| A cluster ID in the file | Safe only if the operator adds it |
| Write nothing until a controller answers | Pebble writes when it opens, and a promotion has no controller |
| Ask the site's other storage nodes before opening | Chosen. A cold start of the whole site cannot tell, and still opens the store |

## Two checks that were wrong

- Seeds 6107772, 8106636 and 8101776 (I13). In the first, the lag really was zero at 57.566 s, between two samples that each saw an entry in flight. The check now
  also samples a leader before each cross-site frame. Its bound of 5 s is unchanged.
- Seeds 5107391 and 8106541 (I9). The rolled-back disk had received every lost entry again. The check asked whether a batch had ever been lost, although
  such a disk is current by design. It now compares the state IDs, terms and logs with the disk's image from before the rollback.

Seed 8004820 asked whether a shard had an intact copy 0.3 s before its last damaged node had started. The question is now repeated at the write's deadline.
In seed 9100025 the simulated operator named a dead node that had never joined, which `dr import` rightly refuses. Seed 8006671 is in `controller-identity.md`.

A run used to end after a salvage. It now deletes every key, starts a new history, rejoins and converges; 11 such promotions passed. The report and the export are
checked after a salvage too. Only a write whose key, request ID or skipped removal is in a confirmed loss is judged by the report instead of a repetition.

## Three seeds of 1f73192

Their scripts are in `test/sim/pending_change_test.go`, and fail without the fixes.

- 9106666 (I12). A snapshot request waited on a cut-off leader, outlived the fence, and was answered by the next generation. It now ends at the fence.
- 9600378. Behind a cut link, a new disk displaced a third voter that had copied the data, and then failed. The earlier fix had covered only log-only
  voters. The first script passed without the fix: the timer of the bare majority wins the race, unless a change of leader restarts it.
- 9500773, with the manual policy, had two causes. A learner swap waited for a joint configuration that only the failed voter could commit. The leader now leaves
  it once both majorities hold it, which is all that Raft needs and adds no voter; `spec/` has not been extended for that step. And empty directories had retired a shard's
  last secondary voter, because the survey asked only for a majority. It now applies the two-site rule. That alone left an idle cluster with wiped disks waiting for ever,
  since only a blocked shard starts async, so such a leader appends a no-op. That also ended sync after a refused `node remove`, so now only a waiting new disk causes it.

If a voter's disk is destroyed while its learner is suspended or destroyed, only async helps. The harness forces it in exactly that case.

## Two seeds of 2f66a85

Seed 10401812 is in `consistent-promotion.md`. In 10012702 a node was first admitted on a temporary directory, so the mount of its empty original was a wipe.
Rebooted voters rightly waited for that disk (I9), and the status named the waiver. The harness now gives it, as after any wipe.

## Two seeds of c2ea85b

- 11008496. A learner swap started while the learner and the primary follower lacked two committed entries. Both replicas that held them were then damaged.
  The salvage plan needed a majority of the incoming voters, which needed a snapshot of its result. The salvage now reverts the joint configuration; see `salvage.md`.
- 11401033 exhausted 16 GB in Porcupine, after the cluster had converged. Its search tries every subset of the concurrent operations that change no state.
  The versions fix the order of the writes, so a greedy check is exact, and it accepts that history. A test compares both checks on 10,000 random histories.

## Two seeds of 00a529b

- 12004822 (I13) was an error of the check. After an outage, n5 acknowledged a new leader's first entry and lost its directory 16 ms after the election.
  It had held every committed entry 144 ms before the status, not 5 s. But the check read disks only while a shard had a leader, so it saw only the learner,
  7 entries behind. It now also samples a disk just before its replacement, against the commit index of that instant. The bound of 5 s is unchanged.
  Taking the highest held index of the window would have excused any steady lag. The script is `TestStatusOfDiskLostAfterElection`.
- 12009039. One controller of the new primary site was isolated during a switchover. Only learners that had caught up were promoted, so the demotion
  of the old site left two voters. One was wiped, and no majority existed again. The election rule of d0da551 logged a warning and was suspected first, but it was right.
  A demotion now also promotes lagging learners, up to three voters, and still needs a majority of the result to have caught up. A lagging voter can elect the survivor.
  Waiting for every learner was rejected, because one failed controller would block the switchover. Two failed ones of three now block it; before, they left a single voter.

## A second review of changed checks

This review is model-labelled.

| Change | Judgment |
|---|---|
| 3462f0f, 04e9a9d, 0dbdf76, d3f8807, 9af0ff0 | Each accepts only what it derives from the disks or the report states, and lost writes are still compared |
| 5a693ea, c1ff258, a94542c, 66f5244 | They correct a test's setup, and keep its assertions |
| 2bd422e, f13bf84 | They wait for the same conditions, without assuming a speed |
| `trust-disk` after a wipe; at most one hidden admitted directory | Documented operator steps, and the limit of one lost disk |
| 2efdb8e | Too lax: a copy that the nodes lost during the 12 s of the write excused it. The question is now asked when all nodes first run |
| `confirm-no-promotion` | Too lax: damaged disks of the primary site counted towards half of the secondary's. Narrowed |
| 5fac854 | Could saturate the link; see `catch-up-pacing.md` |

## A third review of changed checks

This review is model-labelled, and covers 1f73192 to 364c970.

| Change | Judgment |
|---|---|
| `TestRemovalExportUsesOtherReplica` expects a refusal after a power loss | It excused a fault of the product. The earlier test is restored; see `consistent-promotion.md` |
| Random seeds declare faster links | Sound. The budgets are unchanged, and a link below the write rate cannot reach sync. Only scripted tests reach the cap of 90% |
| Forced async after the loss of every eligible secondary disk | Too lax: a disk counted as destroyed while it still voted after a harmless bit flip or rollback. Narrowed |
| The waiver for seed 10012702 | Sound. The only store is gone, the status must name the waiver, and lost writes are still compared |

## Sweeps

Each sweep used new seeds, and fixes followed each failure.

| Commit | Seeds | Failures |
|---|---|---|
| 9cbd688 | 3,300 | 3 |
| be60d85 | 5,600 | 5 |
| ae09c7f | 15,120 | 15 |
| 62fbf3c | 14,000 | 6 |
| b2a396d | 20,020 | 7 |
| e19464c | 20,020 | 4 |
| e19464c, from seed 1 | 13,020 | 4 |
| 8cfed40 | 42,800 | 10 |
| 1f73192 | 25,970 | 3 |
| 2f66a85 | 47,700 | 2 |
| c2ea85b | 33,741 | 2 |
| 00a529b | 35,700 | 2 |
| 3b20cbc | 34,950 | 0 |
| 3b20cbc, from seed 1 | 13,000 | 0 |

The three sweeps before the clean one failed about one seed in 20,000, each for a new cause, so further sweeps will probably find more.

The sweep of b2a396d found that an answer which a snapshot round held kept an old state ID, and that catch-up frames skipped the check of a peer's witness.

## Sweeps of cluster version 3

A full sweep is 20,000 new seeds of each of the ten random tests, and takes about 70 core-hours. The causes are in [seed-sweeps-safety.md](seed-sweeps-safety.md),
[seed-sweeps-liveness.md](seed-sweeps-liveness.md), [composed-recoveries.md](../design/composed-recoveries.md) and below.

| Commit | Seeds | Failures |
|---|---|---|
| 052ff94 | 27,000 | 3 |
| 33ddf2a | About 199,000 | 34 |
| 8396d97 | 200,000 | 12 |
| 0247aa7 | 199,600 | 9 |
| 6d6312f | 199,970 | 4 |
| 04c9db8 | 184,400 | 5 |
| 2e0eee7, the first with stores that fail to open in an export | 199,800 | 50, of which 48 had that cause |
| 5cb563c | 195,500 | 4 |
| 78ed312 | 183,900 | 1 |
| 2664001 | 222,450 | 2, both open |

| Seeds on 33ddf2a | Fault of | Cause | Change |
|---|---|---|---|
| 6046301 and five more salvages | Product | A readable key at the edge of an unreadable range joined the adjacent range, whose scan then failed | Such keys are read singly |
| 6049668, 6060720 | Product | A pending write replaced an unreadable value and so ended the history, which the listed loss had relied on | The listing predicts that. There is no directed test |
| 6046672 and seven more | Check | An abandoned image kept a replaced file open for longer than the check waited | The check also waits for `ImageSessionTimeout` |
| 6062512 | Harness | Injected damage was reported once, during a repair that then cleared the mark. The cleaner reports at each retry | So does the harness |
| 6044236 | Harness | It flipped a bit of an empty temporary file | It selects tables by their name |

| Seeds on 0247aa7 | Fault of | Cause | Change |
|---|---|---|---|
| 8090482 | Product | During a switchover, the host of a third voter came from the new primary site, and was recorded in the site of the shard's old layout. The choice of hosts is unchanged since 1cd1ebb. It showed only as a nil pointer in the status, and a nil check alone made the seed pass | Hosts come from the layout's site. The simulation checks the site of every member. A member that is already recorded wrongly is [corrected](seed-sweeps-safety.md#found-by-reading-and-then-reproduced) |
| 8099704, 8108720 | Harness | Two flipped bits hit both copies of one table's index, in a scenario that must destroy no disk | It flips one bit in a file. That also replaces the change for seed 7061676 |

## A fourth review of changed checks

This review is model-labelled, by a reviewer that wrote none of these changes. It covers the changes that this file, the two other files on sweeps and
`composed-recoveries.md` list after 364c970, except those in `recovery-review.md`. It replayed seeds 6048229, 6043596, 6043456 and 6048528 on 33ddf2a; the other judgments come from reading.
No change hides a violation of an invariant.

| Commit | Change | Judgment |
|---|---|---|
| 0d84ee1, 383fa91 | Entries of a lost disk count as sent (I13) | The old check was wrong: `unreplicated_write_count` bounds what never arrived. An entry counts only with its committed index and term. `single_site_write_count`, which the headline uses, is still compared with the present disks |
| d9e7608 | A disk is sampled before its replacement (I13) | Sound. The sample leaves the window after 5 s like any other |
| beea05d | A refusal is allowed if the link returned up to 100 ms after the disaster | The old check was wrong: a write that arrives after the lease has no proof of order, and `CheckRefusal` requires such an arrival. Too lax before and after: any justified cause passed, although no disk fails in this test. It now requires `ErrUnprovenOrder` |
| beea05d | `checkNodeReplaced` adds up the serving shards | Sound. A settled leader is the layout's leader, so no shard counts twice for one topology version |
| 383fa91 | A flipped bit justifies "a shard is incomplete" (I14) | Too lax: an unreadable record of any shard excused the refusal of any other, and so did a shard without a replica. Both conditions now apply to the shard that the refusal names. The counts of other injected damage still apply to all shards, because a copy from a damaged replica has no history |
| 383fa91 | The export gets a disk that missed the promotion | The harness was wrong. Without that disk the product names the shard as partial and asks for more disks, as I14 requires |
| 383fa91 | `ErrUnreachable` ends a run without an intact majority | Sound. The condition comes from the disks |
| 60d2c9c | The third-voter test follows the salvage runbook | Sound, and the shared condition is narrower |
| fb960da | A suspension that only a restarted leader had committed | The harness was wrong. The resumption needs a commit, which I2 forbids without a secondary voter |
| 6490340 | A rejection that replays the repetition's own attempt is lost | Sound. The report must then cover it (I8). An applied write cannot reach this case, because its version is compared first |
| 6490340 | A salvage may or may not execute an uncommitted undo | The old check was wrong, but a gap followed: the export of removed writes was not required after such an undo had removed them. It is now, and the seed passes. A held undo still runs only after its export |
| 6490340 | The refusal for most disks unverified | Sound for I15. Like "a missing disk", it takes the node's own word that a disk is unverified |
| e4becb0 | `possibly_rejected` is permitted | Sound. It needs a merged export and a rejection with that key, and I14 allows a listed conflict |
| a280a93 | `partly_reverted` only for a write's own lost key | Stricter |
| 8396d97 | Injected damage is reported again | Sound. The cleaner lists the keys after every failed attempt, and retries after `CleanupDelay` |
| 8396d97 | The wait includes `ImageSessionTimeout`; tables are selected by name | Sound. The wait concerns only the removal of a file |
| 85cf562 | One flipped bit in a file | Sound as a fault model: two can destroy the store, which I9 lets a node rebuild. No random test now has an engine that does not open beside an intact log. An export has since come to use that log (`TestExportReadsLogOfStoreWithoutAppliedState`) |
| 033dbbb | Histories are checked without backtracking | Sound. It accepts only after it has constructed a valid order |
