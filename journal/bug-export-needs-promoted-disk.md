# `dr reconcile` fails once the promoted disks are replaced

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** After a promotion out of async, the disk of each promoted node is replaced, one at a time, before the export.
- **Symptom.** `dr reconcile` found no promotion report, and exported none of 100 writes from intact disks. With one promoted disk left, all returned.
- **Cause.** From reading: only the disks of a promotion store its plan, which says where each retained log ends. The [fallback of `apply`](bug-apply-needs-promoted-disks.md) lacks that.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueExportNeedsPromotedDisk`.
