# One unreadable sector ended the arbiter at every start

**Found by** a model-run independent test.

**How it showed.** `read arbiter.state: the device failed a read` at 3 of 3 starts.

**Cause.** The state had one copy, and every read error ended the process. A wrong checksum did not, but it discarded the recorded state ID, the fence and the revoked names.

**Fix.** Each reply follows the write of two files, and either one restores the state with its ID. If neither is readable, the arbiter retries for as long as a write fails too, because that is an outage. After 15 s on a device that accepts writes, it renames both, and starts empty under a new ID, which proves nothing about the past.

**Test.** `TestOneDamagedFileLosesNothing` and `TestArbiterDiscardsUnreadableStateOnlyOnAvailableDevice`.

**Cost.** Four syncs for each request instead of two, also for the one that permits async. The format of `arbiter.state` is unchanged, and an earlier binary ignores `arbiter.mirror`.
