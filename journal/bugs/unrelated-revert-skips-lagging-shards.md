# Any interrupted revert let another one change only some shards

- **Found by** a model-run independent test of the fix for a revert with a lagging shard.
- **Symptom.** After an interrupted revert of one prefix and a promotion, `revert --all-keys` to another time changed 89 of 100 other keys without `--skip-lagging-shards`, and then exited with 1.
- **Cause.** A shard reported every unfinished restore or revert whose prefix overlapped.
- **Fix.** It reports only one with the same prefix, which the command repeats or undoes.
- **Elsewhere.** Nothing else reads that report.
- **Cost.** A repetition with a shorter prefix needs the flag.
- **Test.** `TestRevertFinishesBesideLaggingShard`.
