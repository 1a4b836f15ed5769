# The stale status replaced the advice for a cold start

- **Found by** an independent model-run test on real processes.
- **Symptom.** The primary site restarted without the secondary site. The advice was to ask a node of that lost site, and did not name `dr confirm-no-promotion`.
- **Cause.** [The stale status](restarted-old-primary-reports-current-status.md) overwrote [that advice](cold-start-advises-restart.md) whenever no shard served. The test of the advice covered only the status builder.
- **Fix.** The stale status keeps that advice wherever the command is a remedy.
- **Elsewhere.** The dashboard uses the same document.
- **Test.** sim: `TestRestartedSiteMarksItsStatusStale`.
- **Cost.** None.
