# A promotion trusted the original of a copied directory

**Found by** a seed sweep, and reproduced on real processes by a model-run independent test of the journal's limits.

**Symptom.** The secondary site moved to copies of its directories. The primary site and the copies were lost, and the originals started. The verdict was `no-data-loss`, and 64 of 64 sync writes were absent.

**Cause.** The watermark was named after the directory's path. The original therefore kept one that agreed with it.

**Fix.** The file has two hard links: one named after the path, and one after the cluster, node ID and addresses. A process continues the file that either name leads to, and removes its former names.
The original then finds the copy's sequence, and counts as rolled back. The arbiter uses the same function.

| Rejected name | Reason |
|---|---|
| The disk ID | A replaced disk that returns would find its own old watermark, and count as current |
| Cluster name and node ID | Two clusters of one name on a host, or a duplicate process, would write to one record |
| The addresses alone | An upgrade or a change of addresses would count as a reboot |

**Test.** `TestWatermarkCoversCopiesOfDataDirectory`.

**Cost.** `RUNTIME_DIRECTORY` must support hard links.

## Copies on other hosts

Such a copy leaves the original's watermark untouched. If every witness of the copy is lost too, the survivors are the same as after a plain stop, so that stop must not give `no-data-loss` either.

**Fix.** The fence records whether every node that answers has been stopped for over 2 s since it last served. The disks then count as those of rebooted nodes, unless one node
ran until after the stop time. The watermark keeps the time until which its node has run without such a stop.

| Rejected option | Reason |
|---|---|
| Trust the disks if the stop time is within their leases | The simulator moves a site, writes and loses both sites within one lease |
| Count a restart of any duration | A crash of all processes then cost the verdict and the consistent promotion, which four tests require |
| Distrust each restarted node | One running node witnesses all copies, so that would only cost verdicts |
| Trust a primary node with a verified disk, as the first fix did | It may have been stopped throughout the move. A model-run independent test got `no-data-loss` that way, with 64 of 64 sync writes absent |
| Trust a host that has not rebooted | Its watermark shows only the copies that ran on that host |
| The copy marks its original | It cannot reach that directory |

**What remains.** The only running survivor was cut off from both the primary site and the copies. It then counts as a witness, but has seen nothing (`TestKnownIssueIsolatedNodeCountsAsWitnessOfCopies`).
A node that loses all contact cannot tell a partition from the loss of its peers. No fix was tried.

**Test.** `TestPromotionDistrustsOriginalsOfMovedDirectories`, `TestStoppedPrimaryNodeIsNoWitnessOfCopies` and `TestRestartOfAllSurvivorsNeedsStopTimeOrConfirmation`.

**The checker.** `TestRandomPromotions`, seed 21, rejected the new refusal. The simulation now counts the disks as unproven if every survivor had such a stop. That accepts the cost below, so it must go when that known issue is fixed.
A model-labelled review found it wider than the rule of the product: it ignores the stop time, the order of stop and fence, and the cluster version, and it reads the watermark. That is open.

**Cost.** After such a stop of all secondary nodes before the fence, `no-data-loss` needs a node that outlasted the stop time, or `--confirm-disks-intact`.
After a multi-tag transaction, a plain `dr promote` then refuses. It advised only `--confirm-data-loss`, and now names the other flag first (`TestRefusalAfterRestartOfAllSurvivorsNamesDiskConfirmation`).
