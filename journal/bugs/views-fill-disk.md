# Open images filled the disk

**Found by** a model-run review and a model-run independent test of storage.

**Symptom.** A rate-limited backup under overwrites filled half-empty disks. Deletes on a full disk during an image transfer ended the node with ENOSPC.

**Cause.** A view retains every file of its instant, without a bound. On a low disk the cleaner then ran at full speed, and each output only added to its retained inputs.

**Fix.** From `disk-low` on, no cleaning or long merge starts while the views of backups, transfers and verifications retain over a quarter of a reserve. Halfway to `disk-full`, the oldest of
them are revoked, and their readers retry as after a node's failure. The other views last for one request or one step of a promotion, and the scrub retains one file.
Below one reserve, the cleaner also skips an extent whose output would take over two thirds of the headroom. That case came from reading, and was not reproduced on real processes.

**Tests.** `TestViewLimitPausesCleaningAndThenRevokesOldestViews`, `TestImageYieldsDiskSpaceBeforePutsAreRefused`, `TestCleanerWritesNoFileAboveItsLimit`.

**Cost.** A transfer from a nearly full node can restart until its cleaner has finished, and `verify` can fail there.

**Blocked readers.** A scan notices the revocation only at its next record, so none may wait for a reader. The scans of changes never did, but that of request IDs sent its records from within the scan.
It now reads pages (`TestIterateRequestsYieldsOutsideScans`). That concerned a command whose output blocks. One that is stopped loses its connection: after SIGSTOP of an incremental backup, the nodes had
seven open exports for 30 s, and none at 40 s.
