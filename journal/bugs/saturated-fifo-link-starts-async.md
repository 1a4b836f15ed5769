# A saturated narrow link with a FIFO queue starts async (open)

**Found by** a model-run independent test of failure detection.

**Symptom.** A link of 15 Mbit/s with one FIFO queue got 38 Mbit/s of writes. Async started after 4 to 27 s in 7 of 8 runs, and in 2 of 2 at cluster version 3. No write was lost.
A saturated link of 100 Mbit/s stayed in sync in both runs.

**Cause**, inferred from logs. Heartbeats share the queue and its drops, so their retransmissions make healthy peers time out. The link emulator drops nothing, which hides it.

**Attempt.** The simulator models the drops as retransmission delays. A monitor extended the timeouts of all peers behind the link once two of them had returned just after a timeout.
With extensions of 0.6, 1.0 and 1.4 s, only 1, 4 and 4 of 16 seeds stayed in sync, and the longer ones would delay a learner swap beyond the lease. It was not kept.
Counting any frame of a peer as contact is a candidate, but must still detect a one-way cut.

**Second attempt.** A constant extension of 0.6, 1.4 and 2.4 s kept 2, 14 and 16 of 16 seeds in sync. An extension of 2 s that starts after three retransmitted heartbeats of two peers kept 7 of 32, and after one, 22 of 32.
The first timeouts precede any evidence, and the role changes that they cause send the backlog again. It was not kept.

**On real processes**, behind a kernel FIFO queue of 15 Mbit/s with BBR and 30 to 1,000 kB, async started in 1 of 11 runs of 40 s, which had the extension. No peer was unreachable in that run: a shard was blocked,
and writes stalled for 7 s. Replacing a connection only after its second retransmission timeout shortened no stall (12.3 and 8.3 s, against 7.6 and 9.2 s). So the simulated cause is not the only one.

**Test.** `TestKnownIssueSaturatedLinkWithLossStartsAsync`, expected to fail.
