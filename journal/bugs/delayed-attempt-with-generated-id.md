# A delayed attempt with a generated request ID outlived its rejection

**Found by** an independent model-run test of the clients.

**How it showed.** In async, the packets of a proxy's open connections were dropped. A debit without a request ID went to each replica in turn, and ended with `outcome-unknown` and a generated ID. The repetition with that ID was rejected as `not-applied`. After a promotion the packets passed again, TCP retransmitted the attempt to the new leader, and the debit was applied, in 2 of 2 runs. With the caller's own ID in the first call it was not.

**Cause.** Only a call with the caller's ID carried its generation. A generated ID has no other call while its own runs, but the error returns it, and an attempt can outlast the call in a closed socket.

**Fix.** Every write carries its generation. A leader's refusal still ends only a call with the caller's ID; one with a generated ID sends a new attempt.

**Elsewhere.** The same field covers `dr recover`, and the commands, the proxy and forwarding nodes use this function. An earlier release's client sends no generation, which stays a known issue.

**Test.** `TestCallWithGeneratedIDNamesGenerationOfEachAttempt`, with `TestPromotedSiteRefusesCallOfEarlierGeneration` for the leader's side.

**Cost.** A write with a generated ID needs a second round trip if it waits during a promotion, and for 10 minutes in a recovered shard. No format changes.
