# `dr recover` reported the loss of a node's former disk

- **Found by** a model-run independent test.
- **Symptom.** A node that `dr recover` had retired returned on a new disk, and failed before it had a replica. A second `dr recover` forced nothing, but reported `possible-data-loss` with a `last_retained_version` below present writes.
- **Cause.** The logs named only the former store, and a retirement and the next admission leave the same serial in the topology. The run therefore [looked like a rerun](recover-lists-unrelated-recovery.md).
- **Fix.** Each node returns the admitted stores from its copy of the controllers' state. If the silent node's current store is among them, no earlier run was for this failure.
  The former store still counts if one of its shards lacks a majority, and otherwise the summary refers to the status for its loss.
- **Rejected.** Any later admission as the evidence. A run that retires a new store and forces a log with the former one would then be absent from its rerun. So a rerun of such a second recovery still lists the first.
- **Test.** `TestLossOfNewDiskListsNoRecoveryOfFormerDisk`, and the mutation `recover-former-store`.
- **Cost.** One further field in the response to a probe, with about 3 bytes for each node.
