# A wrong MTU of one node in each site starts async

- **Found by** an independent model-run test of the [link check](wrong-link-mtu-moves-leaders.md), on real processes.
- **Symptom.** The routes across the link of one primary and one secondary node dropped packets above 1,400 bytes. Writes stalled for about 4.5 s, and async started. No write failed.
  With all packets of those routes dropped, the cluster stayed in sync. The bug precedes the MTU probes.
- **Cause**, inferred. Every node has a late probe, so `isLinkCheckDue` is false on all of them, and none sends an MTU probe.
- **Fix.** A node with only one late peer still sends link checks to the others. A saturated link with one busy connection thus gets 40 kB/s more from such a node.
  The simulated stall is 1.07 s. It was not repeated on real processes.
- **Two nodes of one site** do not have this bug. If they hold both of that site's replicas of a shard, async is required: on real processes it started with a wrong MTU
  (4 of 4 runs) and with all packets dropped (3 of 3). If they share no shard, the simulator stayed in sync, with stalls up to 1.5 s (either site, 4 to 8 nodes each, 8 runs).
- **Test.** `TestWrongMTUOfOneNodePerSiteKeepsSync`.
