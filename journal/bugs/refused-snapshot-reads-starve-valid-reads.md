# Refused snapshot reads starve valid snapshot reads

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Behind a cut link, 64 callers of a proxy read a snapshot in shard 0 with both sites required. Another caller reads with `as_of` set to the current time.
- **Symptom.** Each valid read took over 8 s, and at least one of three failed as `unavailable`, in 3 of 3 runs. With the refused reads on a second proxy, each took 1 s.
- **Cause.** [The separate queues](refused-snapshot-reads-starve-writes.md) leave all replica reads of a shard in one `replicaReadQueue`, whatever their snapshot and `RequireBothSites`. A read that is refused once waits one backoff for each read ahead of it.
- **Fix.** Reads that require both sites have their own queue.
- **Elsewhere.** Other reads of different snapshots still share one. They are refused only while their replicas lag or are unreachable.
- **Test.** `TestRefusedBothSitesReadsDoNotDelayOtherSnapshotRead`.
- **Cost.** One more probe for a shard in each backoff.
