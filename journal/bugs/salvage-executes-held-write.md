# A salvage could execute a write that the shard had refused

- **Found by** an independent model-run review, and confirmed in a test of the store.
- **Symptom.** A shard refused a write between two reapplied parts, and later acknowledged another write of that key. The merge of damaged replicas restored the refused value.
- **Cause.** When the replay could not read whether the shard was held, it assumed that it was not.
- **Fix.** It assumes that only for an entry that the target has not applied, and that no reapplication or promotion follows. Otherwise the keys of the write count as lost.
- **Elsewhere.** A reapplication already failed on those records.
- **Test.** kv: `TestMergeExecutesNoHeldWrite`.
- **Cost.** With that damage, a salvage can list more lost keys.
