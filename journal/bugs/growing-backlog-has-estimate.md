# A growing backlog had an estimate of a few seconds

- **Found by** a model-run independent test.
- **Symptom.** The dashboard's "Time left" stayed at 2 to 4 s for a catch-up that took over a minute. That run did not repeat: one catch-up of 62 s beside writes had estimates within 15 s of the truth.
- **Cause,** by reading. While the backlog was at its peak, the estimate used the copy rate, which ignores whatever adds to it.
- **Fix.** The estimate is unknown until the backlog has been below its peak for a second.
- **Test.** `TestGrowingBacklogHasNoEstimate`.
- **Cost.** The first estimate comes a second later.
