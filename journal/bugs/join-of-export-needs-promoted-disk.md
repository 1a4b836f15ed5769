# Joining the parts of an export needs a promoted disk (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr promote --consistent` fails while it joins the parts of its export, and every disk that took part is replaced before the command is repeated.
- **Symptom.** The repeated command fails and creates no export. The removed writes remain only in the parts, and `apply` can refuse the `.part-join-*` file as truncated. With a file size limit in place of a full directory, that happened in 2 of 2 runs. With one promoted disk left, the repeated command created the export.
- **Cause.** From reading: `isAwaitingRejoin` needs a promoted disk, and `resumeAfterRejoin` returns its refusal once every undo is complete.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueJoinOfExportNeedsPromotedDisk`.
