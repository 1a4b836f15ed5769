# A test of the counter checker sometimes injected no fault

**Found by** a model-run `go test` on a loaded machine.

**Symptom.** `TestVerifyJudgesFaultyCounters`, "refused within the bound", failed in 18 of 100 runs.

**Cause.** The test was wrong. Its faulty store refused only results between 0 and 500, and some orders of the concurrent writes never reach that range. A count showed no wrong refusal in any of the 18 runs.

**Fix.** The store refuses every fifth addition. The assertion is the same, and passed 100 of 100 runs.

**Elsewhere.** The other faults of that test and of `TestVerifyJudgesFaultyStores` passed those runs too.

**Cost.** None.
