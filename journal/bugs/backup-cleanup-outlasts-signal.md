# A backup took its retry timeout to end after a signal

**Found by** a model-run independent test.

**How it showed.** SIGTERM during an outage of object storage ended a backup after 101 s, with `--retry-timeout 100s`.

**Cause.** Lists and deletions ignored the cancellation, because the cleanup needs them, and kept the retry timeout.

**Fix.** They run with the caller's context. Once that has ended, they run again with a retry timeout of 2 s, for at most 30 s.

The same test noticed that the library parses `s3-accelerate.amazonaws.com` as the region `accelerate`, for which it chose the host of `us-east-1`. That host is now kept, with `AWS_REGION`.

**Test.** `TestCancellationShortensRetriesOfCleanup` and `TestRequestsGoToHostOfEndpoint`, which only computes URLs.
