# A finished switchover made a later fence refuse (open)

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** During an upgrade, a switchover moved the primary role to a site whose controllers had an earlier binary. That site was lost 20 s after the end. `dr fence` refused because "a switchover was running".

**Cause.** Nodes store the other site's node set from the leader's directives. The new leader had sent it in step 1, and the earlier leader never sent the empty one.

**Attempt, undone.** A controller that does not lead adds its committed set to the evidence with which it answers a report. While the leader sends no set and the stored one shows a switchover,
a node reports to all controllers, and uses the highest version. A first fix asked them only after the leader's timeout, so a prompt fence still refused. The earlier leader can start another switchover
without sending a set, so the node does not store that evidence, drops it once only the leader answers, and ignores an empty set while the leader's last status shows a switchover.
If no upgraded controller of the surviving site runs, nothing proves the end, and the fence still asks for the confirmation.

That still refused in the first second after the end, and it [allowed a false verdict](restarted-site-forgets-next-switchover.md), which is worse than a needless refusal.

**Test.** `TestKnownIssueFenceRefusesAfterSwitchoverOfEarlierLeader`. `TestFenceInNextSwitchoverOfEarlierLeaderNeedsConfirmation` has a refusal that any fix must keep.
