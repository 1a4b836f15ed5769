# An outdated replica resumed an unavailable shard

**Found by** a model-run independent test of the operator's tools.

**How it showed.** After a promotion without a shard's nodes, a node with a long-replaced replica returned first. The shard continued from it without any command,
and lacked sync writes.

**Cause.** The controller waited only for the members that the offered log listed, and an outdated log lists outdated members.

**Fix.** It waits for the offer of every node that missed the promotion and has not been removed.

**Elsewhere.** The coverage of a promotion; see bug-outdated-replica-counts-as-coverage.md.

**Test.** `TestOutdatedLateReplicasDoNotResumeShard`.

**Cost.** While any such node stays away, the shards need `dr readmit` or `dr import`.
