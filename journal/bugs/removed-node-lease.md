# A removed node's lease proved a false `no-data-loss`

**Found by** a model-run independent test of verdicts.

**Symptom.** Behind a cut link, an operator lowered `async_after` from 120 s and removed the secondary nodes, as the alarm `long-lease` advised. Async started during their leases. A promotion
of those nodes with a true stop time reported `no-data-loss`, and an acknowledged write was absent.

**Cause.** A removal ended the node's lease limit at once, although the node had not heard of it (I6).

**Fix.** The limit stays for its whole duration after the removal. That also covers a removal which precedes the lower setting. The alarm no longer advises a removal.

**Elsewhere.** Guards already ignore a removal. A change of the node set still counts a removed node as informed, which starts no state.

**Test.** `TestLongLeaseOfUnreachableNodeIsHonoredAndShown/expiry_after_a_removal`.

**Cost.** Nothing shortens the wait for the lease of an unreachable node.
