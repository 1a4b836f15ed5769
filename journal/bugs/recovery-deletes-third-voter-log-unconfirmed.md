# `dr recover` deleted a running third voter's entries without a confirmation

**Found by** an independent model-run test of [the third voter without a copy](replaced-third-voter-does-not-connect.md), on real processes.

**How it showed.** The command exited 0 and deleted the last copy of acknowledged writes from a running node. Its dry run and its summary said that the shards lacked
"writes that only the dead nodes held". Only `missing_members` named the node. The retained versions were exact.

**Cause.** `--confirm-nodes-dead` gives up the dead nodes' disks, and the command took it to cover a log that does not connect as well (I11).

**Fix.** It refuses before any change, names the nodes, and proceeds with `--confirm-data-loss`. The summary of the dry run, the report and the audit log names them too.
After a refusal, the shard still continues without a loss if the dead nodes return. Otherwise the writes remain lost.

**Elsewhere.** `dr import` already required that flag for such a shard. A shard without any replica with data is not forced, and its third voter keeps its log.

**Tests.** `TestRecoveryRefusesToDeleteLogOfThirdVoter`. The random forced recoveries pass the flag, and their checks are unchanged.

**Cost.** A script that runs `dr recover` stops in this case, and forces no other shard until it has the flag.
The command does not read those entries, so it also asks for the flag if the shard had no write during the outage.
