# Refused snapshot reads consume the probes that all shards share

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Behind a cut link, 256 callers of an otherwise idle proxy read different keys of a snapshot with both sites required, in a cluster of 256 shards. A primary node is killed, and one write meets the election.
- **Symptom.** The write failed after about 9 s in 3 of 5 runs, and took 7.2 s and 1.6 s in the others. Through a second proxy it took 0.1 s.
- **Cause.** A snapshot refusal does not call `observeService`, so `admitProbe` assumes the loss of a site and admits one probe in each `maxSiteProbeInterval`. The `leaderQueue` of the write competes for it with every `replicaReadQueue`.
- **Fix.** Each kind of queue has its own limit.
- **Elsewhere.** The backoff still grows with the number of all queues, above 2,500.
- **Test.** `TestRefusedSnapshotReadsLeaveProbesForWrites`.
- **Cost.** Up to four probes of a client in each interval of a site outage, instead of one.
