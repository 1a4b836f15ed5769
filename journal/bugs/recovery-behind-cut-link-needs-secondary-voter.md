# `dr recover` behind a cut link leaves its shards unavailable

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** Two of three primary nodes die during a link outage. The operator, who reaches both sites, runs `dr import` and `dr recover`.
- **Symptom.** Both exited with 0. The imported shards served, but the 6 forced ones of 16 did not, in 2 of 2 runs. A rerun forced nothing, and naming the secondary site as dead
  was refused. With the link restored, all served.
- **Cause.** From reading: `makeRecoveryChoice` takes its partner from the replicas that answer the command, although the chosen node may not reach that one.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueRecoveryBehindCutLinkNeedsSecondaryVoter`.
