# A backup without controllers left no audit event

**Found by** a model-run independent test.

**How it showed.** `backup --snapshot` copied all keys while the controllers were down, and `history` never listed it.

**Cause.** A node sent its event of a shard access once, and kept it nowhere.

**Fix.** The node stores the event in its log until a leader of any generation takes it. The event's detail then has the time of the first call.

**Test.** `TestShardAccessWithoutControllersIsAuditedLater`.

**Cost.** A named record of up to 256 events, one for each caller's host and method, which an earlier binary ignores. Further ones are only in the node's log output.
