# Refused snapshot reads starve the writes of the same client

- **Found by** an independent model-labelled test, on real processes.
- **Symptom.** Behind a cut link, 48 callers of a proxy read a snapshot with both sites required. A primary node was killed. The writes that met the election failed after 9 s, while those of a second proxy took 0.1 s. With 16 callers they stalled for 5.4 s.
- **Cause.** Replica reads wait in the shard's `retryQueue`, which sends one probe per backoff, in order. Their refusals raise the backoff to `maxOutageBackoff`, and only a probe's success releases the queue.
- **Fix.** Replica reads have their own queue in each shard.
- **Elsewhere.** So do the calls that wait for a new snapshot. A write with an unknown outcome that a leader refuses stays in the leader's queue, which paces the retries at an overloaded leader.
- **Test.** router: `TestRefusedSnapshotReadsDoNotDelayWrite`.
- **Cost.** A shard can have three probes in each backoff instead of one.
