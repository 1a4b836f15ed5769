# Open images filled the disk

**Found by** a model-run review and a model-run independent test of storage.

**Symptom.** A rate-limited backup under overwrites filled half-empty disks. Deletes on a full disk during an image transfer ended the node with ENOSPC.

**Cause.** A view retains every file of its instant, without a bound. On a low disk the cleaner then ran at full speed, and each output only added to its retained inputs.

**Fix.** From `disk-low` on, no cleaning or long merge starts while the views of backups, transfers and verifications retain over a quarter of a reserve. Halfway to `disk-full`, the oldest of
them are revoked, and their readers retry as after a node's failure. The other views last for one request or one step of a promotion, and the scrub retains one file.
Below one reserve, the cleaner also skips an extent whose output would take over two thirds of the headroom. That case came from reading, and was not reproduced on real processes.

**Tests.** `TestViewLimitPausesCleaningAndThenRevokesOldestViews`, `TestImageYieldsDiskSpaceBeforePutsAreRefused`, `TestCleanerWritesNoFileAboveItsLimit`.

**Cost.** A transfer from a nearly full node can restart until its cleaner has finished, and `verify` can fail there.

**Remaining.** A scan notices the revocation at its next record. An incremental backup whose process is stopped in the middle of one retains the files until it continues or its connection ends.
