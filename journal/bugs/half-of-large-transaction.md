# Half of a large transaction stayed

**Found by** a model-run independent test of recovery.

**How it showed.** `dr resume-writes` exited with 0 after an interrupted `dr reconcile apply`, with the credits of 30,000 transfers and not all of their debits.
And after a second promotion, the export had each part of a reapplied transaction by itself, so one conflict split the clients' transactions.

**Cause.** Only the running `apply` knew that several commands were one transaction, although each command and each shard's position count the remaining parts.

**Fix.** `dr resume-writes` reads each shard's position, and refuses while parts remain. An export collects the parts, and lists them as `unproven` without the last one.
A started transaction can be finished after client writes to other keys, and after a promotion that retained its first parts.

**Elsewhere.** A merged export could end between two parts; it now applies the others first. Parts were sent together, so request IDs could follow a part with a conflict; each now waits for the previous one.
A rerun with other files divided the transaction differently, and could skip parts; the position now identifies the division, and such a rerun is refused.
Writes can still be resumed within a transaction: with the confirmation, through the admin API, or while `apply` starts it. A conflict then has its own reason, `partly_applied`.

**Test.** `TestResumeWritesRefusesPartOfTransaction`, `TestInterruptedTransactionIsListedUntilCompleted`, `TestSecondPromotionExportsPartsAsOneTransaction`, `TestMergedExportEndsWithLastPart` and `TestDroppedFirstPartsAreUnproven`.

**Cost.** `dr resume-writes` appends up to three small entries to each shard, and needs a leader for each available one, or the confirmation. It checks nothing under cluster version 2. An export holds the parts of one transaction in memory.

**Check.** The script that writes after `dr resume-writes` now stops at its refusal. In an independent copy the write fails as `writes_held` and a second apply restores all 30,000 transfers, or, after
`--confirm-data-loss`, lists them as `partly_applied`; eb74a1b still fails, and the control passes (one run each). The script of the second promotion needs a merged export, which a surviving log often prevents
with three nodes per site: its copy with two fails on eb74a1b, and passed once with the fix and twice as the control.
