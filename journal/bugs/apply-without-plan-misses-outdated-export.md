# Without the promotion's plan, `apply` accepted an outdated export

- **Found by** a model-labelled reading of the operator's tools, and reproduced in simulation.
- **Trigger.** After an export, `dr recover` continues a shard from a shorter log. Every promoted disk is then replaced before `apply`.
- **Symptom.** `apply` listed no `export_outdated` conflict for a transaction that builds on one which the recovery had dropped.
- **Cause.** That check compares the planned log with the resumed one, and the outline that replaced the plan has neither.
- **Fix, cost and other places.** [The controllers store the plan](export-needs-promoted-disk.md). If their leader does not answer, `apply` fails instead of using the outline.
- **Still open** before `upgrade finalize`, with the same cause.
- **Test.** `TestExportIsOutdatedAfterPromotedDisksAreReplaced`.
