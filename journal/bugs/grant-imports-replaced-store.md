# A late node imports a replaced store under the grant of a deleted one

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** A node that missed a promotion restarts during its import, its latest quarantine directory is deleted, and an earlier one of the same generation remains.
- **Symptom.** 50 of 51 sync writes were absent, although the report had the retained versions of the granted log.
- **Cause.** A grant names only shards and the importing store. A restarted `Resumer` takes the latest remaining store of the fenced generation, and nothing compares its log with the granted one.
- **Fix.** The answer to an offer has the granted logs, from the promotion record. The node compares the replica and the last entry before it sends a chunk, and releases the grant if they differ or it has no replica.
- **Elsewhere.** `dr import` also reopens its stores, within one command. See [that bug](import-reopens-changed-store.md).
- **Cost.** `ImportGrant` has the field `logs`, which is not stored. A node or controller leader with a binary of cluster version 3 omits the comparison.
- **Test.** sim: `TestGrantIsReleasedIfOnlyReplacedStoreRemains`.
