# A paused node delayed a backup or an export several times

- **Found by** a model-run independent test, as a suspicion.
- **Symptom.** With 6 nodes, 256 shards and 50,000 keys, an export, a backup and an incremental backup each took under 1 s. Beside a paused secondary node they took 7.0, 10.2 and 14.2 s.
- **Cause.** Each call to all nodes waited 3 s for that node, and the release of a hold also waited for its last renewal.
- **Fix.** Such a call waits 100 ms for a node whose last call has timed out, and a release cancels the renewal. Renewals still wait 3 s, so a slow node keeps its hold.
  The three commands then took 4.3, 3.8 and 3.8 s. Each figure is one run on a busy machine.
- **Elsewhere.** The delay does not recur for each page or shard. With 134 MiB, a pause in the middle extended an export from 1.4 to 5.1 s, and a backup at 40 MiB/s took 6.6 s. Restores and reverts use the same calls.
- **Test.** backup: `TestSilentNodeDelaysOnlyFirstBroadcast`.
- **Cost.** None.
