// Package legacyreapply gives the entries of `dr reconcile apply` from below version.V5 their original results. Its rules
// and its records must not change: package reapply has the current ones.
//
// The ID of its records in schema.ReapplicationPeriod is a generation, followed by the hash of:
//
//   - nothing, for the position of the last Reapplication. The payload holds its RemainingPartCount.
//   - a key, for the first Reapplication with that key that had a conflict. Later writes of the key build on the one
//     that was not applied, so they conflict too. The payload holds the command.Status of the conflict.
//   - nothing, and then a position, for the conflict of that Reapplication. The payload holds its command.Status,
//     and above that the index of its key. These records need version.V4.
//   - nothing, and then a zero byte and a version, for a transaction of several parts. The payload is the epoch of its
//     first applied part, and the record's epoch that of the latest. These records need version.V4 too.
//   - nothing, and then the byte 1, for the last transaction that clients were let to see in part. The payload is the
//     epoch of their first command, or zero. It needs version.V4.
//   - nothing, and then the byte 1 and an index, for a record of the superseded ranges. A hash follows in each of its exemptions.
//     They need version.V4.
//   - nothing, and then the byte 2, while the shard has only the first writes of a revert. It is a copy of the record of the
//     parts, which has the version of the first. It needs version.V4.
//   - nothing, and then the byte 3, once a write has had a conflict, and the byte 4, once a write of a restore or a revert
//     has. They need version.V4.
//   - nothing, and then the byte 5, if the first Reapplication had TracksCommandConflicts.
//   - a key, and then the byte 6, for an exportOverlap. The payload is the version of the write. The same record for nothing
//     is the position of the latest such write. They need version.V4.
//   - a key, and then a zero byte, if a transaction with LastDiverged has deleted it or given it a ttl. It needs version.V4.
//   - nothing, and then the byte 7, for the start of the tombstones of expired keys. The payload is its version. It needs version.V4.
//   - a key, and then the byte 8 or 9, for a delete or a condition in recordLaterAccess, and nothing, and then the byte 10,
//     for any access. They need version.V4.
//   - nothing, and then the byte 11 and an index, for a mergedRange. The payload holds hasConflict, and above that its
//     start. They need version.V4.
//   - a key, and then the byte 12, for recordEarlierAbsence. It needs version.V4.
//   - nothing, and then the byte 13, if a salvage may have dropped a record for nothing, and the byte 14, if it may have
//     dropped any. The payload is its epoch. Only a Reapplication with TracksCommandConflicts reads them.
package legacyreapply
