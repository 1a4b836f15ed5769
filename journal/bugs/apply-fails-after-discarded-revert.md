# `apply` failed for good after the discard of a dropped revert

- **Found by** a model-run independent test on real processes. Version 5 does not have it.
- **How it showed.** The operator discarded a `restore_dropped` conflict before the old disks arrived. Every later `apply` ended with "unexpected status=28", and 19 of 60 acknowledged payments never returned.
- **Cause.** The validation of a rewind's members had no meaning for a discarded member.
- **Fix.** A discarded member refuses the rewind like any conflict, so the other shards list theirs and the run goes on.
- **Test.** `TestApplyContinuesAfterDiscardedRevert`.
