# A wrong MTU of one node in each site starts async (open)

- **Found by** an independent model-run test of the [link check](bug-wrong-link-mtu-moves-leaders.md), on real processes.
- **Symptom.** The routes across the link of one primary and one secondary node dropped packets above 1,400 bytes. Writes stalled for about 4.5 s, and async started. No write failed.
  With all packets of those routes dropped, the cluster stayed in sync. The bug precedes the MTU probes.
- **Cause**, inferred. Every node has a late probe, so `isLinkCheckDue` is false on all of them, and none sends an MTU probe.
- **Attempt.** Only the reproduction. A candidate is to allow a link check to a peer whose own probes are not late.
- **Test.** `TestKnownIssueWrongMTUOfOneNodePerSiteStartsAsync`, expected to fail.
