# `dr reconcile` failed once the promoted disks were replaced

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** After a promotion out of async, the disk of each promoted node is replaced, one at a time, before the export.
- **Symptom.** `dr reconcile` found no promotion report, and exported none of 100 writes from intact disks. With one promoted disk left, all returned.
- **Cause.** Only the disks of a promotion stored its plan, which says where each retained log ends. The [fallback of `apply`](apply-needs-promoted-disks.md) lacks that.
- **Fix.** A promoted node sends the plan with its record, and the controllers commit it once. If no promoted disk answers, a command reads both from the controller leader through any node,
  and records an export or an amendment there.
- **Elsewhere.** `dr report`, `apply`, `dr resume-writes`, a salvage's skipped removal and the amendment of `dr recover` and `dr import` use the same path. Nodes never passed skipped removals to the controllers, and now do.
  Without a promoted disk, `dr recover` and `dr import` still ask that a silent fenced site is named as dead.
- **Without any plan.** The controllers of cluster version 3 stored none, so no exact export exists if all those disks were replaced then. `--allow-missing-plan` exports every write as `unproven`, as for an unavailable shard.
  It is not the default, because the promoted nodes may only be down, and the conflicts are as many as the old disks have writes or keys.
- **Tests.** `TestExportAfterPromotedDisksAreReplaced`, `TestExportWithoutPlanIsUnproven`, `TestExportCommandAllowsMissingPlan`.
- **Cost.** The controllers' snapshot grows by the plan, and each promoted node sends it after the promotion and after each restart. Without a promoted disk, `apply --dry-run` needs a controller leader.
