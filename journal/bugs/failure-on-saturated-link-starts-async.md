# One failure on a saturated link started async

- **Found by** a model-run independent test of the last corrections.
- **Symptom.** Clients offered twice the link's capacity. A killed secondary node, or a cut of 0.6 s, started async. At 70% of the capacity, the killed node did not.
- **Cause.** The byte window did not apply for `max_write_stall` after a peer's failure, so the excess entered the link.
- **Fix.** A window that was saturated before the failure stays in force. It then also counts the writes for unreachable voters, which enter the link when those return.
  While nothing completes, it admits one further window instead of one each second.
- **Test.** sim: `TestFaultOnSaturatedLinkStaysInSync`. Three of its four faults started async before the fix.
- **Real processes.** Six nodes at twice the link's capacity, one run each, at a load average near 100. A killed node and a cut of 3 s started async before. Neither does now, nor does a cut of 0.6 s.
- **Cost.** The cluster keeps refusing the excess, which async used to accept. With values of 100 KB and the cut of 3 s, 1,533 of 3,750 writes succeeded instead of 3,148,
  and 336 instead of 190 reached their deadline of 9 s. A saturated node also refuses during the stall, and its healthy shards can wait behind a blocked one until the failover ends.
- **Elsewhere.** The window of request counts is also suspended during a failover. It protects the CPU, and the limiter still applies to a starved node.
