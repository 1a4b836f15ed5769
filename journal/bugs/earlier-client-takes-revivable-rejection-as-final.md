# An earlier client takes a revivable rejection as final

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** That of [the revival by `dr recover`](recover-revives-rejected-write.md), through a proxy of cluster version 3.
- **Symptom.** 10 of 32 debits that were answered `not-applied` were applied, in 2 of 2 runs. The current proxy answered all with `outcome-unknown`.
- **Cause.** The response format of those clients has no flag for such a rejection.
- **Status.** Open, and no fix was attempted. A server could only withhold the rejection, which would fail their conditional writes throughout an outage.
- **Test.** stream: `TestKnownIssueEarlierClientTakesRevivableRejectionAsFinal`.
