# `apply` puts nothing back while one shard is unavailable

- **Found by** a model-labelled test of the operator's tools, on real processes. Version 5 has it too.
- **Trigger.** Both secondary nodes of one shard are down at a promotion with `--confirm-data-loss`. The operator exports and applies.
- **Symptom.** `apply` failed after 60 s without applying anything, in 6 of 6 runs. With the first cause removed, it failed after 39 s with `leadership_lost` in a serving shard, in 3 of 10 runs with transfers.
- **Causes.** The command watched every shard of the files for recoveries, including those that it postpones. The simulation called the library below that watcher.
  And a retained intent cannot end while one shard of its attempt is unavailable, so its serving shards refused each command for its keys as locked.
- **Fix.** The command watches only the shards that have resumed. If the plan has an unavailable shard, a run first asks the others for retained intents, for up to 5 s. It postpones those that keep one, like the unavailable shard.
- **Rejected.** To postpone a shard only at its first locked command would apply more. But a shard has later commands in flight by then, and a rerun could postpone the home of a transaction that has returned.
  No retained intent appears after the promotion, so the set of the postponed shards only shrinks.
- **Test.** `TestApplyPostponesUnavailableShard` runs the command line on real processes, and `TestApplyPostponesShardWhoseIntentWaitsForUnavailableShard` has the intent.
  The tester's script passes, and so did 6 of 6 runs of its random runbook with an early `apply`, one of which had such an intent.
- **Cost.** One query for each shard, only beside an unavailable one. A write in a serving shard that builds on a postponed transaction across shards becomes a `dependent` conflict, as the manual now says.
