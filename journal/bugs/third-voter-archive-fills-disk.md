# A third voter's archive filled its disk

**Found by** a model-run independent test of storage. The manual had admitted it.

**Symptom.** With one primary node dead, overwrites of one key filled the third voter's disk, and puts were refused.

**Cause.** The third voter kept every entry that the dead node lacked, as a possible second copy, although two voters with data held it.

**Fix.** While a log-only member announces a low disk and two intact voters with data are reachable, the leader's retain index for it ignores learners.
With only one such voter the archive is the second copy, so it stays, and a full disk refuses puts. So does the archive of a damaged replica.

**Test.** `TestThirdVoterOnLowDiskKeepsOnlyNeededArchive`, for both cases.

**Cost.** The returning node cannot pull the trimmed entries from that third voter. No format changes.
