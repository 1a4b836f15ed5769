# The report's period excluded dropped writes

**Found by** two model-run independent tests.

**How it showed.** 200 of 414 dropped writes were acknowledged 13 s after the period. In another run it ended at 07:47:36.000, and 49 payments were sent later in that second.

**Cause.** The period was the range of the entry times in the export of the old disks. Those are truncated to seconds. Removed writes have none, nor do unwritten intents or writes from a history.

**Fix.** The period bounds both exports, and ends with its last second. A write without a time precedes the last command of its shard. Removed writes follow the snapshot of the promotion.
A write from a history has that bound too, or else the start is unknown. The times of the failure and of the first write are printed in whole seconds.

**Test.** `TestPeriodIncludesEachLostWrite` and `TestPeriodCoversBothExports`.

**Cost.** One field each in a page of removed writes and in the report, and two in the ledger. A later command that writes no key widens the period.
