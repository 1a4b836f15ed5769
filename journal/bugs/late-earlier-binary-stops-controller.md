# A late start of an earlier binary stopped a controller of an upgraded cluster

- **Found by** CI: `TestEarlierClusterNeedsFullStop` waited three minutes for a settled cluster. 41 repetitions on a loaded machine passed. A delay of 600 ms on one secondary controller repeated it.
- **Cause.** After a full stop, a controller stopped itself if its state had cluster version 2 or 3 and any member ran an earlier binary. A controller that had not yet received the committed finalization did so too, with the false message that the upgrade needs a full stop.
- **Fix.** Such members are ignored, with a warning. The controller stops only if one of them leads the controllers, or if it would itself propose the finalization.
- **Tests.** `TestLateEarlierBinaryStopsNoLaggingController` fails without the fix. `TestUpgradedControllerLeaderStopsNoEarlierProcess` covers the stop that remains. The test that failed is unchanged.
- **Independent test.** No process of versions 1 to 3 was stopped, and a return to versions 2 and 3 worked. A controller that has heard an earlier binary still exits when it is elected, even if that process has since stopped. It names the process, changes nothing, and serves after a restart. Before the fix it exited at the first frame. The record does not expire, because a paused member is silent too.
