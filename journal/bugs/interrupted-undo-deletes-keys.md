# Damage between two steps of an undo left keys absent

**Found by** a model-run independent test of this journal, as a suspected loss. A unit test reproduced it.

**Symptom.** A key that existed at a consistent promotion's snapshot, and was written twice in one later epoch, was absent between two steps of the removal. If damage
on every replica ended the removal there, the salvage kept that state without naming the key.

**Cause.** The undo first deleted every key with a change that has no replaced value, and restored the older values in a later phase.

**Fix.** It restores first, and then deletes only the keys whose value is not older than the snapshot. After every step a key has its last write or its state at the
snapshot. An unreadable key is deleted as before, and the restoring phase is then repeated.

**The same mistake elsewhere.** An image is staged beside the old state, and a salvage marks its shard as faulty until its last batch. A transaction can still be
half removed: the salvage lists the skipped removal for confirmation, and the promotion's report stops being `consistent`.

**Test.** kv: `TestNoUndoStepDeletesKeyOfSnapshot`.

**Cost.** An undo of several steps reads the index once for each key that it deletes. No format changes.
