# Replays of a large transaction stop a node, or prevent sync

- **Found by** a model-run independent test.
- **Symptom.** A transaction with 4 MB of keys in one shard was repeated during a link fault. With 20 repetitions its leader exited with `payload of 80392578 bytes exceeds the limit of 67108864`.
  With 11, the secondary voter dropped each catch-up response as malformed, and the cluster never returned to sync.
- **Cause.** Each replayed call sent an inspect step with all keys of the part, and sent it again after each reply timeout. The participant counted 48 bytes for any step but a prepare, so all of
  them shared one entry. A catch-up refused an entry above 16 MiB, and the log one above 64 MiB.
- **Fix.**
  - The participant measures the encoding of each step, so an entry has one step or at most 128 KiB. It ignores the repetition of a pending inspect step.
  - The calls of an attempt share one inspection, and an overdue inspect step is polled, which omits the keys. A participant of version 5 refuses such a poll, and then gets the step again.
  - A catch-up transfers any entry that a log can hold, and the log gives an entry above 8 MiB a batch of its own. So an upgraded cluster passes the entries that it already has.
  - An entry that commits a part with many keys now runs in the queue of large commands, like its prepare.
- **Tests.** `TestLargeInspectionsHaveSeparateEntries`, `TestDelayedReplaysSendKeysOnce`, `TestPendingInspectionIsNotAppendedAgain`, `TestEntryThatWritesManyKeysIsLarge`,
  `TestEntryLargerThanFrameIsTransferred` and `TestLargestEntryIsStoredAfterOtherRecords`. Every simulation now checks the size of each committed entry.
- **Cost.** A leader encodes each step twice. No format has changed.
