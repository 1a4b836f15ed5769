# A long summary made `dr recover` fail below cluster version 4

- **Found by** an independent model-run test of [the confirmation for third voters](recovery-deletes-third-voter-log-unconfirmed.md), from the code. On real processes, an `--operator` of 700 bytes replaced the long list of nodes.
- **Symptom.** The command exited 2 with `expected at least one name and a reason of at most 1024 bytes`, and forced no shard.
- **Cause.** Below version 4 the retirement's reason includes the summary, which names every third voter whose entries are deleted. About 20 names of 30 bytes exceed the limit, and no flag shortens them.
- **Fix.** The command truncates the reason. The report keeps every name.
- **Elsewhere.** `dr import` retires nodes through the same function. The controller already truncates the reason of a forced placement.
- **Test.** `TestLongReasonDoesNotBlockRecovery`.
- **Cost.** The audit log can lack the end of such a summary.
