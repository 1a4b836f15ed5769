# Creating many shards on a slow link starts async (open)

- **Found by** [model-run repeats of a catch-up](bug-async-on-thin-link-or-short-drop.md): 9 of 10 runs with 10,000 shards on 10 Mbit/s.
- **Symptom.** In one more run, async started 5 s after the creation, with 9,509 blocked shards. Sync-recover followed 10 s later.
- **Cause.** All shards elect their first leader at once. They sent over 9 MiB each way, which filled the link for 8 s, and each leader's first entry waited behind that.
- **Fix.** None was attempted. Pacing the elections would change the timing of failovers. Ignoring those blocked shards would leave their writes stalled without a bound.
- **Test.** sim: `TestKnownIssueBootstrapOnSlowLinkStartsAsync`.
