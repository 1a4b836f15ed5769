# A stalled transfer to object storage hangs a backup or a restore

- **Found by** a model-run independent test.
- **Symptom.** One connection stopped carrying data within a file. `backup` and `restore` still waited after 13 minutes, and the restore kept all expiry paused.
- **Cause.** The transport bounded only the wait for the headers of a response.
- **Fix.** Each write of a request and each read of a download has a timeout of 30 s. The existing retries then continue on another connection.
  The bodies of other responses, such as a page of a list, still have no timeout, which is a known issue.
- **Tests.** `TestStalledDownloadContinues`, `TestDownloadWithoutProgressFails` and `TestStalledUploadIsRepeated`.
- **Cost.** One timer for each read or write of such a transfer. No format has changed.
