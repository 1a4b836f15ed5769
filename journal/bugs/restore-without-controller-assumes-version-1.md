# A `restore` or `revert` that started without a controller leader assumed cluster version 1

- **Found by** a model's rerun of an earlier reproduction, which failed in 1 of 18 runs with a `restore` just after the promotion.
- **Symptom.** With the controllers stopped for the first 4 s of a `restore` or a `revert`, the command exited with 0. A later `dr reconcile apply` then recreated 40 of 40 keys that are absent from the restored state.
- **Cause.** Both commands took the cluster version from one status, and a stale status has none. They waited for a leader only later, and omitted every record of cluster version 4, including the superseded ranges.
- **Fix.** `connectRewoundCluster` waits up to `--retry-timeout` for a current status, and otherwise fails before any change. A dry run of `revert` writes no record, and does not wait.
- **Elsewhere.** `salvage` also reads the version from a status. With a stale one, it makes the additional checks of version 3.
- **Test.** sim/recovery: `TestApplyRespectsRewindThatStartedWithoutController`.
- **Cost.** Both commands already needed a leader for the audit log. Against a fenced generation they fail after `--retry-timeout`.
