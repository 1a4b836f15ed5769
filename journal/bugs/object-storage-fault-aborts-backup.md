# Throttling, a lost response or a refused delete failed a backup

**Found by** a model-run independent test.

**How it showed.** 15 s of `SlowDown` failed a backup with `--retry-timeout 5m`. A stalled list hung it. A bucket that refuses deletes failed a backup that was complete.

**Cause.** Only the library's 10 attempts applied, and only downloads had a stall timeout. A repeated claim conflicted with its own marker, a repeated completion found no upload, and the removal of the marker counted as part of the backup.

**Fix.** One loop repeats every request for the retry timeout, each part of an upload by itself, and the transport bounds every read of a body. The marker and an upload carry a random ID, by which a repetition recognizes its own success. The manifest alone finishes a backup. The library also replaced the host of an AWS endpoint with a dual-stack one, or with that of `AWS_REGION`, and now keeps it.

**Test.** `TestThrottledUploadIsRepeatedForRetryTimeout`, `TestStalledListAndDeletionAreRepeated`, `TestLostResponsesFailNoOperation`, `TestBucketThatRefusesDeletesTakesBackups` and `TestRequestsGoToHostOfEndpoint`, which only computes URLs.

**Cost.** A server that refuses connections fails a command after a minute instead of 4 s. A lost response can reserve a second range of versions for one restore.
