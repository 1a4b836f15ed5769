# `apply` of a repeated export skipped writes after an upgrade

- **Found by** a model-run independent test.
- **How it showed.** A consistent promotion removed writes of cluster version 5. An `apply` of its export was interrupted, and the rerun took the file of `dr reconcile removed`. It exited with 0, and about 50 of 12,000 payments were absent.
- **Cause.** The promotion read a history of version 5, which merges the commands of one key and epoch. A replica that had applied the same entries under version 6 planned the stored removal, with one transaction for each command.
  A merged transaction has the version of its last command, so the position had passed commands that were still absent.
- **Fix.** In a generation that began below version 6, the promotion only counts the removed writes before its plan, and exports the stored ones afterwards, as it does for a large removal. Every export then has the one replicated division.
  An entry does not tell its cluster version, so the replicas cannot record equal histories. A shard that refused another division would leave no way to finish once the first file is lost.
- **Cost.** That promotion reads the removed writes twice.
- **Test.** `TestPromotionDuringUpgradeExportsStoredWrites`.
