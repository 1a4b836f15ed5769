# Versions and request IDs after a restore

## Problem

A restored cluster issued the same versions as its source and knew no request ID. A debit with a version condition and a request ID, already in the
backup, applied a second time and set a balance of 40 back to 70.

## Versions

| Option | Judgment |
|---|---|
| Keep the versions of the backup | Later writes still repeat those that the lost cluster issued after the backup, and `--overwrite` would lower a key's version |
| An offset in each shard's applied state | Promotion reports and reconciliation compute versions from entry IDs, without that state. It also changes the shard record and the snapshot format |
| Raise the recovery epoch | The first guess. Epochs are allocated by generation, and majority recovery refuses one beyond its generation's 16 |
| Raise the lower 32 bits of the Raft term | Chosen. Raft allows gaps between terms, each term is worth 1,000,000 versions, and no stored format changes |

A forced recovery used to reset those bits to zero, which would have lowered the versions of a restored cluster. It now keeps them.

Nothing records what the lost cluster issued after the backup. Each promotion skips 2^44 versions, so a restore skips four such ranges. Two clusters that are
restored from one backup would still start at the same version, so the term also gains the restore's Unix time in seconds, modulo one range (203 days).
Unix time alone was considered: it fails as soon as the backup's own bound exceeds it, which one promotion of a restored cluster causes.

What remains: after a fourth promotion, or between two clusters from one backup, the versions are not ordered, and differ only because each cluster occupies a
small part of each range. The skips use up the 32 bits after about 48 restores in a chain.

No function of the backup alone can close that: a cluster that was restored from it may have been promoted any number of times.

| Option | Judgment |
|---|---|
| Record each restore in the backup's directory | Backups are read-only or copied, so the record is missing just when it matters |
| Make promotions skip to a version that is derived from the time | It would order all clusters, but makes a promotion's safety depend on clocks, and changes `ComputeVersion` for stored entries |
| Skip more than four ranges | Moves the limit, and shortens the chain of restores in proportion |
| `--known-version` | Added. It closes both cases, but only when the operator has a version from the lost cluster |

### A record after all

A reboot skips 1,024 terms, so the first cluster can overtake a restore that follows it by 17 minutes.

| Option | Judgment |
|---|---|
| 1,000 terms per second | The offset wraps within hours, and the certainty for one hour to 12 days is lost |
| An offset that grows with the square root of the backup's age | Always ordered, but 370 terms a minute for a backup of 30 days |
| A record in the backup, and a refusal if it cannot be written | Chosen. It reserves 16,384 terms, also modulo the shift of a forced recovery |

The refusal answers half of the objection above. For a separate copy of the backup, only the time remains.

### Probability of a reuse without a record or `--known-version`

This is calculated, with correct clocks. A shard's range is `w` terms wide: its elections, plus its entries divided by a million. A year of the reference load with
1,000 elections gives about 1,100. A restore starts one term higher each second, and a recovery epoch adds 1,099,512 terms, or 12.7 days. So the ranges of two
clusters overlap only if the interval between their restores is within `w` seconds of a multiple of 12.7 days.

| Interval | Overlap |
|---|---|
| Below `w` seconds | If the first cluster gains more terms than the interval has seconds. Certain for restores in the same second |
| One hour to 12 days | None, after any promotions. A property test holds this |
| Longer | At most `2w` / 1,099,512 = 0.2%, and only if forced recoveries or the wrap-around make up that exact multiple |

A wrong result also needs the same key to receive the same version. A random offset would separate simultaneous restores, but lose the certainty of the second row.

## Request IDs

A record holds the hash of its command and no key, so with another shard count its target shard is unknown. Storing a key hash would add bytes to every write.
The restore copies each record to every shard that is congruent modulo the greatest common divisor of the counts. If two shards with the same request ID merge,
the second write's retry fails with `request_id_reused` and does not apply.

Records are imported after the keys, and imports do not advance the deduplication clock. Otherwise a restore that takes hours would expire them.

## Audit

The command records its start through the controller, and stops if it cannot. Auditing in each node's handler would log 60 events or more for one backup, and the log keeps
10,000. The calls that copy and import shards need the operator role; an operator who calls them directly leaves no event.

## Sizes

A cluster with keys and a secondary site raises its versions in steps, with one election each, and needs `sync` only if they are not high enough already. Each restore
reserves 16 billion versions per shard. An election skips a million versions, and a reboot up to a billion. Without the record or `--known-version`, two restores of one backup
are still separated by their time, at a million versions per second, and within 100 s by the target's random ID. Copied disks go unrecognized after 131,000 snapshots.

A copied request ID records the shards that it came from, so after further restores only the copy that has always been in the shard of its keys answers a retry. Restores to
several shard counts before the IDs expire therefore multiply the copies.
