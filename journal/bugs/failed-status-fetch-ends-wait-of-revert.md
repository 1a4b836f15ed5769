# One failed status fetch ends the wait of `restore` and `revert` for a controller leader

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both commands start while the primary controllers are paused. All storage nodes are then paused for 12 s.
- **Symptom.** Both exited with 3 after 10 s of a `--retry-timeout` of 1 minute, in 2 of 2 runs. No key changed. With only the controllers paused, both succeeded.
- **Cause.** `connectRewoundCluster` treats every error of `fetchStatus` as not retryable.
- **Fix.** Once a node has answered, a failed fetch is repeated too. A wrong endpoint still fails at once.
- **Elsewhere.** The wait for the audit log already repeats every error.
- **Test.** cli: `TestRevertWaitsDespiteFailedStatusFetch`.
- **Cost.** None.
