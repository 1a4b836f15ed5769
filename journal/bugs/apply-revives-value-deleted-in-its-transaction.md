# `dr reconcile apply` revived a value that its own transaction had deleted

**Found by** a model-run independent test.

**How it showed.** A removed transaction put a key and then deleted it, and a transfer added to that key in the same second. After `apply`, which exited with 0, the balance was 1,005 instead of 5.

**Cause.** The history rebuilt a command without an addition from its keys, and found a replaced value by key and version. Both writes of the command have that version, so it found the put.

**Fix.** The history records every command with several operations, and a record keeps the value of a put that the command overwrites. A history of version 5 cannot tell a final put from a final delete, so that write is a `value_unknown` conflict, which `--apply` refuses. See [Exports keep the command and its outcome apart](../design/exported-commands.md).
An export or a stored removal that version 5 has already written has only the put. Nothing in it shows the delete, so it is applied as written.

**Test.** `TestHistoryHasEachCommandAsItsTransaction`, `TestHistoryOfVersion5MarksUnknownValues`, `TestUnknownValueIsNeverInstalled` and `TestRandomCommandsReturnWithKeysOfOldSite`.

**Cost.** For each such command, the history has a copy of its keys and its request ID, and the values that are replaced in the rest of its epoch. Two puts take about 2 µs more on each replica.
