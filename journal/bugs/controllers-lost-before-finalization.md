# No command recovered controllers that were lost during an upgrade

- **Found by** a model-run independent test of upgrades.
- **Symptom.** `dr recover-controllers` asked for `upgrade finalize`, which needs a controller leader.
- **Cause.** The command required the newest cluster version. It needs only the control copies of version 5, which storage nodes do not have at version 4.
- **Fix.** At version 5 it runs as it is. At version 4 it derives the copy from a controller of either site that is behind no storage node, starts the group at version 5, and passes through async once.
  It refuses while a member runs a binary of version 4, which that would stop.
- **Rejected.** Staying at version 4: such a controller drops the recovery number from its state, and its images would then end the new group.
- **Limit.** At version 4, if no controller has a current disk, the state exists nowhere. The refusal names the promotion, which remains.
- **Tests.** sim: `TestControllersAreRecoveredBeforeFinalization`, `TestControllerRecoveryAtVersion4NamesWhatItNeeds`.
