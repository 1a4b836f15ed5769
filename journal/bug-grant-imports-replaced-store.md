# A late node imports a replaced store under the grant of a deleted one

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** A node that missed a promotion restarts during its import, its latest quarantine directory is deleted, and an earlier one of the same generation remains.
- **Symptom.** 50 of 51 sync writes were absent, although the report had the retained versions of the granted log.
- **Cause.** A grant names only shards and the importing store. A restarted `Resumer` takes the latest remaining store of the fenced generation, and nothing compares its log with the granted one.
- **Status.** Open, and no fix was attempted. Untested idea: Name the offered store and its last entry in the grant, and release the grant if they differ.
- **Test.** `TestKnownIssueGrantImportsReplacedStore`.
