# A promotion in a switchover deleted the last copy of five puts

**Found by** a model-run independent test.

**How it showed.** The puts had committed on a voter of the lost site, and on a log-only voter of the promoted one. With all disks of that site, the promotion dropped them. The export lacked the other
voter's disk, and did not warn that last writes may be missing.

**Cause.** A shard of a new generation starts only from a replica with data, and no check preceded the deletion of a longer log. The export counted every member on a promoted store as read.

**Fix.** `dr fence` and `dr promote` refuse before any change, name those nodes, and proceed with `--confirm-data-loss`. The export counts no log-only member of a promoted store, so it names the shard as uncovered.
The promotion still does not continue from such a log, as `dr recover` does: its survey of epochs and its removal need a replica with data.

**Test.** `TestPromotionInSwitchoverNamesDroppedLogOfThirdVoter`.

**Cost.** Such a promotion needs the flag, even if the longer log has only unacknowledged entries.
