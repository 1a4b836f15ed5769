# `apply` replaces the request record of a reverted write

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Symptom.** A `revert` removed a write, its retry was dropped by a promotion and put back, and the revert was undone. A further retry applied again: 20 of 20 counters were 200 instead of 100.
- **Cause.** A reapplied request ID always took the first slot, which held the record of the first execution.
- **Fix.** It takes the first free slot. In a later slot it has an empty annotation, because a merged export takes an unmarked record there for an imported one.
- **Elsewhere.** A client's retry and a restore already take a free slot.
- **Test.** sim: `TestApplyKeepsRecordOfRevertedWrite`.
- **Cost.** One more lookup for each reapplied request ID.
- **Open.** Replicas of cluster version 3 would store another record than upgraded ones, so the fix needs `upgrade finalize`: `TestKnownIssueVersion3ApplyReplacesRecordOfRevertedWrite`.
