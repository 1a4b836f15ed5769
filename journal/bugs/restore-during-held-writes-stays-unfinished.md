# A restore that held writes had refused stayed unfinished

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** It changed no key, but the next backup failed `backup verify`, and retries failed with `partly_reverted`.
- **Cause.** Held writes refused the keys, but not the rewind that precedes them.
- **Fix.** A node also refuses the import of rewinds and request IDs while writes are held.
- **Elsewhere.** `revert` uses the same call.
- **Test.** sim/recovery: `TestApplyRespectsRewindSincePromotion`.
- **Cost.** A revert without a difference also needs resumed writes.
