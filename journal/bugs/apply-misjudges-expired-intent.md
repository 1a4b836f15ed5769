# `apply` misjudges the expired value of a retained intent

The new leaders finish an intent that a promotion has retained. Until the export confirms that the old site committed it too, its value has a version of the promoted site.
If that value expired first, the expiry counted as a client's delete. After any client write to the shard, a later exported write of the key was a false `key_changed`.
Without one the shard reads no deletes, so the same write was applied even if the old site had aborted the intent.

The expiry now leaves the key's state as if the intent had deleted it, which is a conflict exactly until the confirmation. Its tombstone counts only for earlier exports.
