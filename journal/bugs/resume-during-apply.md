# `dr resume-writes` during `dr reconcile apply` left half of a large transaction

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** Writes were resumed before the first part, so the command found nothing to refuse. A client then wrote a key of a later part, and 30,000 credits stayed with 9,040 debits.

**Cause.** `apply` read at its start whether writes were held.

**Fix.** It takes that setting from every answer of a node, and so starts no large transaction after a resumption. For a resumption at the same moment, or through the admin API,
a leader refuses clients from the first part until the last. A client's write before the first part already made the whole transaction a conflict.

**Elsewhere.** The leader's refusal is not replicated, and ends 30 s after the latest part, so that an abandoned transaction cannot block a shard. `partly_applied` thus needs
a resumption that passed the check, and then an interrupted `apply` or a change of leader.

**Test.** `TestLargeTransactionDoesNotStartAfterWritesResume` and `TestLeaderRefusesClientsBetweenParts`.

**Cost.** After a confirmed resumption within a transaction, its shard refuses writes for up to 30 s.
