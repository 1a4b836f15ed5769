# Under cluster version 3, `dr reconcile apply` sent conditional transactions one by one

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** 10,000 transactions with a condition on an unwritten key were unfinished after 120 s of held writes. Without the conditions they took 0.8 s.

**Cause.** Each had its own position query and dry run, in three consecutive round trips.

**Fix.** They are sent together, as commands for which any client's write to the shard is a conflict. The dry run remains for a shard whose transactions can have a conflict
while writes are held: after diverged entries, a removal, a restore, a comparison or a large transaction.

**Elsewhere.** Under version 4 the shard checks the conditions itself.

**Test.** `TestVersion3SendsConditionalTransactionsTogether`.

**Cost.** None.
