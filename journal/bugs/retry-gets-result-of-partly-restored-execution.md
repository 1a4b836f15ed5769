# A retry gets the result of a partly restored execution

- **Found by** seed 43000240 of the random recoveries, on commit e9ea2edf.
- **Symptom.** A transaction executed again after a restore had omitted it. A second restore brought back only one of its three keys. A further retry then got the version of the first execution, which no key had.
- **Cause.** `DecideRetry` returned the last record that is present in any key.
- **Fix.** It returns the one that is present in the most keys. No stored state depends on that choice.
- **Elsewhere.** No other code chooses among the executions of a request.
- **Test.** command: `TestRetryGetsResultOfExecutionWithMostKeys`. The seed passes with only this change.
- **Cost.** None.
