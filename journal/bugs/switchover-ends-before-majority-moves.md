# A switchover ended before every majority had moved

- **Found by** an independent model-run test of the core, in a random run that lost a site shortly after a switchover.
- **Symptom.** A node of the new primary site hung during a switchover, and the command printed `finished` within a second. The old site was lost before
  [third voters](switchover-leaves-majority-in-old-site.md) had joined. 11 of 16 shards stayed unavailable although every primary node was up again, and `dr fence` was refused.
  Only `dr recover` or the old site could bring them back. No write was lost.
- **Cause.** `isExchangeComplete` ignored the unsettled shards as soon as any node was down. The end drops the new primary site's node set, which a promotion of that site needs.
- **Fix.** While a layout names an absent node of the new primary site, the end needs every shard to be protected. Absent nodes of the old site cannot keep a majority
  from moving, but can prevent protection, so the wait for it then has the timeout of a slow node.
- **Elsewhere.** The end with a slow node already needed protection. A cancellation precedes every change of a layout.
- **Tests.** `TestFinishedSwitchoverSurvivesLossOfOldSite` and `TestSwitchoverWithoutMajorityInNewSitePermitsPromotion`.
- **Cost.** A failed node of the new primary site delays the end by about 7 s. If that site has only two nodes, the switchover runs until the node returns or another is added.
  The command then names the node after 30 s, and `node remove` and `maintenance start` are refused meanwhile.
