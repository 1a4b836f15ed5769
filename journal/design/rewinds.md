# Request IDs and transactions in a restore or a revert

## Problem

After `restore --prefix`, `restore --overwrite` or `revert`, a retry was acknowledged although its write was absent: the record of its request ID had stayed, or had
been imported without its keys. The manual called that a limit. `--overwrite` and a prefix could also leave half a transaction, with exit code 0.

The converse is as bad. Forgetting every ID applies a present write twice, and reverting a revert brings writes back whose IDs must return with them.

## Which IDs to forget

A record has an ID, a fingerprint, a result and an epoch, and no key.

| Option | Judgment |
|---|---|
| Refuse `--prefix` and `--overwrite` unless IDs are discarded | Trades one wrong answer for the other |
| Find a record's keys in the history, by version | The history has one value for each key and epoch, and no version for a delete. An epoch with changes on both sides of the prefix stays ambiguous |
| Store the common prefix of the keys in each record | Adds about a key to every write's 24 bytes, forever. Old and new binaries would apply one entry differently, and backups of format 2 lack it |
| Mark each key that the command overwrites | Exact, even when interrupted, but doubles the records that a restore writes |
| Store the prefix and the range of epochs once in each shard, and compare them with the keys of the retry | Chosen. A write with a new ID does no more work than before |

Such a *rewind* is a record among the request IDs, so it expires, is copied, is backed up and is undone with them. It is subject to later rewinds like any write, which is all
that undoing a revert needs.

The first sketch replaced the record when a retry executed again. That is wrong twice: a later revert brings the first execution back, and the undo of a consistent promotion
deletes records by epoch. Records are therefore never replaced, and an ID can have several. A key has the write if any execution is present in it, so restoring `a/` and then `b/`
makes a transaction on both whole again.

Each shard gets a rewind before its first changed key, and again after its last. In between, neither a replay nor an execution is right, so the retry gets `partly_reverted`.

A backup's epochs mean nothing in the target. A restore therefore folds the rewinds and its own prefix into a list of prefix rules for each imported ID. The list is empty in an ordinary restore.

## Keys that the backup lacks

`--overwrite` is documented to keep them. Deleting them by default would be exact, and would destroy data without a confirmation. They stay, and the rewind lists the hashes of
their tags as exceptions, up to 10,000 in a shard. Exceptions do not fit into prefix rules, so a restore of a backup of such a shard first refused the affected retries. It now
imports the list ([composed-recoveries.md](composed-recoveries.md)).

## Clients during a restore

A write between the target's snapshot and the import of its key would be overwritten, and no rewind would cover it. Each imported key now has a condition on its earlier version.
A retry between the import of its key and that of its ID would apply twice. Importing the IDs first as well does not close that gap, because a large restore outlasts the
window. The import of the ID detects it instead. Both end the restore with exit code 1, and a second run repairs them.

## Half transactions

Equal versions on both sides of a prefix prove a split, but miss it once either key is written again. The tests are therefore conservative: a common tag in a restore, and a common
tag and epoch in a revert. They can refuse a harmless case, which `--allow-partial-transactions` overrides.

## Unchanged values in an incremental backup

With an expired base, a value counted as unchanged if its version was at most the base's highest. The writers of values:

| Writer | Version | Epoch |
|---|---|---|
| Client, `import`, restore, revert | New | New |
| Reconcile | That of the old generation, which broke the rule | New |
| Undo of a promotion, `dr import`, forced recovery | Old | Old, but `RecoveredEpoch` makes the next backup copy the whole shard |
| Salvage | Kept | Kept. A lost key is absent from the list |

The epoch now decides. It costs a second scan of each page, without copying values, and only with an expired base. `backup verify` had accepted the broken backup because it
compared one directory with its checksums. It now runs the merge of a restore over the chain.

## Holds

An export had no hold at all. A restarted node had none until the next renewal, which gRPC's reconnection backoff can delay by two minutes. A durable hold would not help a node
that was down when the backup started, and needs a format. A restarted node instead deletes no history for 30 s, and each renewal resets the backoff.

## Runs

One run with 20,000 shards, 8 nodes and 60,087 keys, on a machine with a load average of about 60 on 32 cores:

| Step | Result |
|---|---|
| A backup of 81 s and an export of over 75 s, with a retention of 2 s, while 20,000 keys changed and each node was killed and started in turn | Both had exactly the keys of their snapshot |
| `restore --overwrite` | 36 s |
| `revert --all-keys` of those 20,000 keys | 15 s. In an earlier run, one without changes took 7.5 s: every shard gets a rewind |

The cost of the conditions and of the second rewind for the throughput of a restore has not been measured.

The first list of words that `backup` refuses as a directory had `full` and `incremental`. That run found it by using one as a name.
