# `apply` erased the writes of the last removed conflict

**Found by** a model-run independent test of `apply`. Version 5 has it too.

**Symptom.** After a consistent promotion, a conflict had no writes. `resolve --apply` succeeded and wrote nothing, a rerun skipped the transaction, and the report counted it as restored.
Two runs lost 8 and 1 acknowledged payments.

**Cause.** A removal ends with an empty transaction at the shard's last version, unless its last piece has that version. Undone intents follow the last transaction and hid it from that test,
so two transactions had one version, and therefore one conflict ID. The shard took the empty one for a repetition, and stored it as the item.

**Fix.**

- `RemovalReader` ends with the empty transaction only if no other has its version.
- `apply` omits it from existing files and stored removals (`omitRepeatedEnds`). It could also replace a withheld item, and was listed as a second conflict.
- A repetition without contents stores nothing in the work list.
- `resolve --apply` refuses before any change if an item has neither a key nor a request ID. Later items may build on the erased writes, so it refuses the whole command.
- A rerun restores an emptied item. It reopens one that an operator has applied while it was empty, and corrects the write count of a discarded one.

**Large conflicts.** A rerun reads the item of each decided transaction that exceeds one command, and stores an emptied one again with a job (`TestRerunRestoresLargeEmptiedConflict`).
The end of a removal that is itself a conflict looks like an emptied item, so it needs `--discard`, unless its reason is `progress_lost`.

**Tests.** `TestLastRemovedConflictKeepsItsWrites` and `TestRerunRestoresConflictThatVersion5HasEmptied`. The random drill never wrote a key of the last removed payment, and did not compare
the work list with the run. With both, 60 seeds of its site loss still missed the bug, because a payment waits for the intents on its account.
`TestRandomPaymentsBesideOpenIntentsReturnOnce` has intents on other keys, and fails in 6 of 24 seeds without the fix.
With real processes, version 5 emptied 10 conflicts, and applied 5 of those. After the upgrade a rerun listed all 10 with their writes, and every payment returned.

**Cost.** No new format. `resolve --apply` reads the part of each item without a key once more.
