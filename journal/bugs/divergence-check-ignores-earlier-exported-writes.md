# `dr reconcile apply` listed false `key_diverged` conflicts, and its dry run listed others

**Found by** the model-written `TestRandomRecoveries`, seeds 700372 and 700513. It was not run on real processes.

**Symptom.** Both promotions retained an uncommitted entry that the old site had discarded.

- Seed 700372 reported wrong keys. The dry run listed 12 conflicts and the run 5. For an `apply` that a disaster may interrupt, the test takes the dry run as its prediction.
  The unexpected keys were those of three whole, acknowledged transactions that the run had rightly restored.
- In seed 700513, the dry run listed an update of a key that the export creates, and the run listed a second delete of a key that the export deletes.

**Cause.** `isDiverged` takes an absent key of an update or a delete as a sign that the retained entry deleted it, and does not know what earlier transactions of the export wrote.
A dry run lacks the keys that they create, and still has those that they delete. The run lacks those that they delete.
In both seeds, every transaction that the run did not restore was listed.

**Fix.** The shard records each key that such an exported transaction deletes or gives a ttl, and does not take its absence as a divergence.
That also holds for parts, for a rerun with other files, and for a transaction that was passed without being applied.
A dry run remembers the keys that it would have written, and exempts their later writes.

**Elsewhere.** A dry run also listed a key whose retained value an unconditional write replaces, and `possibly_deleted` for created keys after a promotion under cluster version 3. Both are fixed.

**Cost.** One permanent record for each such key, only in shards with a divergence. A dry run holds a hash of each key of one shard.

**Open before `upgrade finalize`.** The record changes a replicated command, so the run still lists a repeated delete: `TestKnownIssueVersion3ApplyListsRepeatedDeleteAsDiverged`.
Omitting that delete from the command would also omit the check that no client has written its key.

**Test.** `TestApplyRestoresRepeatedDeleteAfterDivergence`, `TestDryRunListsNoCreatedKeyAsDiverged` and `TestDryRunListsNoReplacedKeyAsDiverged`.
