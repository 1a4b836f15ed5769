# `dr reconcile apply` lists false `key_diverged` conflicts, and its dry run lists others

**Found by** the model-written `TestRandomRecoveries`, seeds 700372 and 700513. It was not run on real processes.

**Symptom.** Both promotions retained an uncommitted entry that the old site had discarded.

- Seed 700372 reported wrong keys. The dry run listed 12 conflicts and the run 5. For an `apply` that a disaster may interrupt, the test takes the dry run as its prediction.
  The unexpected keys were those of three whole, acknowledged transactions that the run had rightly restored.
- In seed 700513, the dry run listed an update of a key that the export creates, and the run listed a second delete of a key that the export deletes.

**Cause.** `isDiverged` takes an absent key of an update or a delete as a sign that the retained entry deleted it, and does not know what earlier transactions of the export wrote.
A dry run lacks the keys that they create, and still has those that they delete. The run lacks those that they delete.
In both seeds, every transaction that the run did not restore was listed.

**Attempt.** A prototype marked each write whose key an earlier transaction of the export had written, and exempted it from that check. Both seeds then passed with the test unchanged.
It was not kept: it changes a replicated command and relaxes a check that keeps transactions whole, and no time was left for an independent test. It also lacked a cluster version check,
and did not handle transactions in parts, or earlier transactions that the shard has passed without applying them.

**Open.** `TestKnownIssueApplyListsRepeatedDeleteAsDiverged` and `TestKnownIssueDryRunListsCreatedKeyAsDiverged`.
The documented `possibly_deleted` of a dry run after a promotion under cluster version 3 has the same cause.
