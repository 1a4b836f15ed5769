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

Such a copy leaves the original's watermark untouched. If every witness of the copy is lost too, the survivors are the same as after a plain stop.

The first fix distrusted all disks unless one node had run throughout. A model-run independent test found both of its errors: a stop of all secondary processes for 3 s cost `no-data-loss` in sync,
and a running node that was cut off counted as a witness. [The copy now carries the burden](../design/moved-stores.md).

**Test.** `TestPromotionDistrustsOriginalsOfMovedDirectories`, `TestIsolatedNodeIsNoWitnessOfCopies`, `TestRestartedSurvivorsReportNoLossInSync` and `TestRestartOfAllSurvivorsKeepsTransactionsWhole`.
