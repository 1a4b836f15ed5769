# The resolution of a merged revert brought back a replaced value

- **Found by** a model's reading of [the order beside a revert](../design/rewind-boundaries.md), and confirmed in the simulation.
- **How it showed.** `resolve --apply` reported every conflict as applied, but a key had `pending` instead of the later `paid`.
- **Cause.** A multi-tag transaction followed the revert in one shard, and wrote the key before it in another. There the history of version 5 merged the revert with the transaction that replaced the value.
  Each of the two conflicts must then precede the other. The history of version 6 kept them apart in the same scenario.
- **Fix.** `resolve --apply` refuses before any change if a conflict would return after a merged revert and replace one of its later writes. The error names that conflict. The operator discards it, and repeats the rest of it.
  Omitting only the replaced writes was rejected, because a merged sum does not tell whether it includes an addition.
- **Test.** `TestResolutionOfMergedCycleRestoresNoReplacedValue`, and the mutation `resolve-merged-cycle`.
- **Cost.** For each merged revert, one more read of the conflicts that follow it.
