# The rate of transfers falls beyond the peak

- **Symptom.** With 100,000 transfers/s offered, `bench/transfers.sh rate` reported 58,000 to 73,000/s against a peak of 81,000 to 97,000, and 18% of the peak on a starved host.
- **Cause.** A step without a reply for 250 ms was polled or sent again, and a participant's query for an old intent made the home send its resolve again. An overloaded node keeps its accepted
  requests for 250 ms, so each repeat lengthened the queue that had delayed it. In a model whose participant spends the same time on every message, 500 ms of queued transfers cut the rate to 25%.
- **Fix.** A step counts as queued, and is not repeated, while replies to older steps arrive (`txcoordinator.backlogDetector`).
- **Tests.** `TestQueueAtParticipantDoesNotLowerCommitRate`, `TestLostStepIsRepeatedBesideQueuedOnes` and `TestQueryDoesNotRepeatQueuedResolve`.
