# One lagging shard made an interrupted revert impossible to finish

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** 2 of 16 shards lagged when the primary site was lost during a revert. After a plain promotion, the repeated revert and its undo failed with `snapshot_expired`, and 7 of 24 transactions stayed half reverted.
- **Cause.** The promotion stored one range of complete snapshots for the whole cluster.
- **Fix.** It stores one for each shard. A shard that lacks the revert's snapshot also lacks the revert's writes, and cannot return to that time. The repeated revert finishes the others, names the rest, and exits with 1.
  If no shard remembers an unfinished revert, it refuses before any change and names `--skip-lagging-shards`, so that a new revert does not cover only some shards by default.
- **Elsewhere.** An unavailable shard had the same effect. The command also took the snapshot of any node that answered, and now takes the newest.
- **Cost.** A promotion's plan has two more numbers for each shard.
- **Test.** `TestRevertFinishesBesideLaggingShard`.
