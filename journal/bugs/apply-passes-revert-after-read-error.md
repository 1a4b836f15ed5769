# A replica passes a reapplied revert after a read error

- **Found by** reading the code for [another bug](apply-replaces-record-of-reverted-write.md). It was not shown on real processes.
- **Symptom.** A replica that could not read a rewind stored the position of a reapplied revert without its writes. A second attempt at that entry would count it as passed.
- **Cause.** The rewinds were read after the position was written.
- **Fix.** `planRequests` reads them first.
- **Elsewhere.** The other reads of a reapplied transaction precede its writes, repeat such a read, or concern only the history.
- **Test.** kv: `TestUnreadableRewindLeavesReapplicationPosition`.
- **Cost.** None.
