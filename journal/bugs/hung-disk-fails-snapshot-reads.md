# One hung disk failed snapshot reads

**Found by** a model-run independent test of the core.

**Symptom.** While a secondary node's device completed no I/O, a third of all snapshot gets timed out, although three replicas were intact.

**Cause.** The node accepted the reads and answered pings, so the client waited for it until the deadline.

**Fix.** A node whose disk is stalled refuses snapshot reads as unavailable, also those that it has accepted. The client asks the next replica.

**The same mistake elsewhere.** The check is in `checkSnapshotRead`, which new reads of backups pass too. Current reads follow the leadership, which a
stalled node hands over.

**Tests.** sim: `TestHungDiskPassesSnapshotReadsOn`.

**Cost.** During a stall of its writes, a node serves no snapshot from its cache either.
