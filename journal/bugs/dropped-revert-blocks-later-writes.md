# A dropped revert made the later writes unrestorable

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** A revert finished behind a cut link, and payments followed. `apply` refused 346 of 646 as `earlier_conflict`, and all 624 of a merged export. Repeating the revert, as the manual said, deleted the rest.
- **Cause.** `apply` refused every write and the end of a revert, because the export lacks its effect on the request IDs.
- **Fix.** Under cluster version 4, the export tells the end of a revert from that of a restore, and `apply` puts back a revert whose end it has. Reapplied request IDs get new epochs, so the original rewind cannot select them.
  The shard stores an inexact rewind that is bounded by version instead, and finishes a retained start of the revert.
- **Elsewhere.** Removed and merged transactions use the same marker. Still open (`TestKnownIssueDroppedRestoreBlocksLaterWrites`): a restore, whose imported request IDs no export has, so that reapplying its keys would let retries execute twice;
  an unfinished revert; cluster version 3, whose shards cannot store that rewind; and a reapplied revert that a second promotion removes or merges (`TestKnownIssueReappliedRevertConflictsAfterSecondPromotion`).
- **Abandoned attempt.** A change of about 700 lines exported the start and the end of each command and the imported IDs, and reapplied restores and the unfinished reverts that clients had built on.
  It checked each command of a restore alone, so one conflict would have left half of it, as in [bug-apply-leaves-half-of-revert.md](apply-leaves-half-of-revert.md). It also put half-finished commands back on purpose,
  and the random test's model needed new permitted outcomes. The open cases are listed conflicts whose writes remain in the export, so that risk of wrong answers was not taken.
- **Test.** sim: `TestWritesAfterDroppedRevertAreReapplied`.
- **Cost.** `apply` reads its files once more. A rewind has a new optional field. Retries from before a reapplied revert fail with `partly_reverted`, within the common prefix of the keys that were reapplied with it.
