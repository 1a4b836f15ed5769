# Review of the recovery fixes

A model-labelled review of the changes from 36e723a to b01b381, by a reviewer that wrote none of them. It read the code, and wrote a failing test before each correction below,
except the warning, the amended report and the known damage, whose tests followed. All those tests are simulations or unit tests.

## Faults

| Fault | Evidence | Correction |
|---|---|---|
| Without a majority of a shard's disks, `apply` executed the uncommitted tail | A deposed leader's debit returned, although the next leader had rejected its retry. Exit code 0 | That tail is `unproven`. The majority is also checked for each configuration in the tail |
| A dropped update recreated a key that a retained, uncommitted entry had deleted | An account was paid out with 100, and then existed again with 40. Exit code 0 | The export marks each write whose condition or sum shows an earlier value. Such a write of an absent key is `key_diverged` |
| A removal exported the request IDs that a restore had imported, without their scope | After `restore --prefix`, a consistent promotion and `apply`, the retry of a write outside the prefix was acknowledged. Exit code 0 | A removal omits imported IDs |
| A promotion could lose only the end of a restore, with its request IDs | `apply` listed nothing, whether those entries were dropped, merged or removed | A lost finished rewind is a `restore_dropped` conflict |
| Nothing named a retained transaction that the old site had discarded and rejected | A rejection is no write, so the export had no line that could conflict | The export warns of those versions |
| A salvage listed an empty loss, and a retry then failed | Seed 200 of `TestRandomPromotions`: later writes had replaced all keys of the undecidable command | The loss has its request ID |
| 1,024 holds of a reader made a node ignore the hold of a backup | The history expired. A reader could also release the hold of a restart, whose ID was 0 | Both extend one hold without an ID. No hold can fill a disk, which now has a test |
| An idle follower never recovered from a lost commit message | 2 of 40 seeds of the rejoin under frame loss. It delays only the apply | A follower whose commit index has not moved for 10 s asks again. Repeating every commit would add traffic to idle shards |
| The report stayed `consistent` after a salvage had skipped the removal | From the code | The salvage amends the report first |
| A consistent promotion started although a large shard's replica had known damage | Seed 5003288 of `TestRandomPromotions`: only the first page preceded the plan | Such a replica is read completely first, so the command can refuse |
| After the salvage of a large shard, `dr promote` could never join the export | The shard had no part | It gets a part without writes, which also lets it accept its dropped writes |

The first correction has a cost. A disk's commit index can be as old as its last flush, so without a majority, acknowledged writes since then are listed instead of applied.
Storing the commit index with each log batch would shrink that tail, and was not built.

Rejected for the second fault: a conflict for every conditional write of an absent key. It needs no format, but one diverged entry would stop each insert of the whole outage.
A merged transaction has no conditions left, so it does get that rule.

## Tests

| Test | Judgment |
|---|---|
| `CheckExport` | It accepted `ErrApplyFirst`. It now applies and exports again. It also checks the lost writes of merged shards, which it had always skipped |
| `Rejoin` | It confirmed a loss for any partial shard. It now needs an injected fault: a damaged record, or a destroyed disk that had the shard. 300 seeds took each of these two paths once |
| `TestConsistentPromotionRefusesEarlierPlan` | Weaker: removing the check before the acceptance of a plan went unnoticed. A second test and a mutation cover that |
| The pin tests | Two assertions had no successor: an ordinary write claims one site, and a pin of version 2 refuses a removal. Both have tests now |
| `TestMergeLosesOnlyWhatNoReplicaCanRead` | It accepted `partly_reverted` for any waiting command, which hid the empty loss. The loss must now explain it |
| The check of I15 | Any missing node excused every shard. It now excuses only its own |
| The sync-write tests, the snapshot order, the partial export, `TestSalvage`, the merged independent scenario, the status counts | As strict as before, or stricter |
| The repairs of unreadable ranges | They expect 2 copies instead of 4, because the second copy is gone. Each still requires that no damage remains |
| `TestReportAndExportHoldAfterSalvage` | The added second precedes the fault, and no assertion changed |
| `TestFollowerThatLostItsLastBatchDefersToLongerLog` | 2 of 60 other seeds failed. The one that was traced misses the test's premise: the leader has a witness of the rollback, so the disk is rightly refused |
| `TestConsistentPromotionWithMissingNode` | The subtest of 43 s did not recur in one run: they took 4.5 to 10.8 s |
| Mutations | The text of each applies, after a correction of `fdatasync`. Only the new ones, that one and `marker-wait` were run |

Reading found no fault in the tag, the barrier, the choice of the point, the floor, the consent, the steps of the undo, or the checks of the cluster version.
The loaded upgrade, and the catch-up and repair, passed beside the released binary.

## Left as it is

- The refusals just after the link returns, and beside a dead primary node, are the intended case of no snapshot and no proof of the order. A silent node may be
  acknowledging sync writes through the secondary site, so a barrier cannot omit it without a lease of its own.
- A drain beside a dead node of the same site waits for that node's repair, because the draining node is the second copy. The manual now says so.
- A transaction that a promotion revives is named only if the old site's disks have a different log. Nothing undoes it.

## Second review

Model-labelled, by a reviewer that wrote none of these changes to tests and checkers. The judgments come from reading.

| Change | Judgment |
|---|---|
| Model: a merged export omits a key that was absent before and after | Sound. The model still applies every delete to a key that no client has changed, so a missing line shows as a wrong state |
| Model: a reconcile puts back a key that a salvage lost | Sound. The value must be the acknowledged one, and a client's later write still requires a conflict |
| Model: either of two rejections | Sound. The result must equal one that this request had, and a remembered success excludes both |
| Model: a replayed success causes no conflict | Too wide. It also covered a new execution whose first response was lost. It now covers only executions that the model already has |
| Model: any refusal beside a missing node | Too wide. Every refusal now passes `CheckRefusal` of the simulation, which derives each cause from the logs and the faults |
| `CheckRefusal` | It matches the design's list by cause. Two conditions are coarse: any unknown disk justifies "may hold the only copy", and any injected damage "a shard is incomplete" |
| `checkExport` skips a shard whose undo a salvage skipped | Sound, because the salvage's own check compares the shard with its state without the undo. It now also needs a report that is not `consistent` |
| `CheckExport` requires only a transaction's last write of a key | Sound. It applies only to merged shards, and that write is required |
| `isSamePromotion` keeps `consistent_before_state_id` after an amendment | Sound. `choosePoint` takes that point only for the stored consent, and never reads the verdict. The real-time order is checked with the amended report |
| `TestExportHasWritesOfThirdVoter` | It expects `unproven` from a minority of the disks, which is the first correction above. It still requires whole transactions, and all of them from a majority |
| `TestSalvage` | As strict. The third record is the request ID, and the leader is looked up instead of assumed |
| `TestSalvageCombinesDamagedFiles` | The assertions are the same, and the damage follows the values into the log. It does not damage a segment that a restart replays |
| The upgrade tests that finalize | Stricter: they require the step from 2 to 3, and the refusals beside an old or stopped process. `TestVersion2ClusterOpensWhole` now applies its export at version 3; a simulation applies one at version 2 |

The model waited 200 ms before it reran an interrupted command. Without the wait, 400 seeds passed, and so did 55 with 287 interrupts. A directed test then showed the fault:
the interrupted run's prepare arrives after the rerun's probe, and takes its ballot. A promotion now starts up to three ballots if a majority answers the probe but not a step.
