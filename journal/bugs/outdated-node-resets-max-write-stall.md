# A cut-off node gave clients the previous `max_write_stall`

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** The setting was lowered to 5 s during a link cut. After one snapshot read, which the secondary site answered, a proxy's put took 8.9 s.

**Cause.** The client adopted the value of every response.

**Fix.** It ignores the value in a response with an earlier state ID, and only a leader's success raises it.

**The same mistake elsewhere.** A [shard map](shard-map-resets-max-write-stall.md) from a cut-off node has the previous value too.

**Tests.** router: `TestOutdatedNodeDoesNotReplaceMaxWriteStall`.

**Cost.** A client that only reads snapshots, or gets only refusals, learns a higher value with the next change of the shard map.
