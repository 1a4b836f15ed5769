// Package wal is a write-ahead log of opaque batches, with one durable write per batch.
//
// Open replays, in order, every batch whose Append succeeded and that was not released. It may also
// replay released batches, and one last batch whose Append failed or was interrupted. It corrects one flipped
// bit in each sector and in the manifest. It returns ErrCorrupt for other damage in any replayable batch,
// including the last, and for a missing or truncated file. It cannot detect a rollback to an earlier valid
// state, which includes a device that drops its last acknowledged write: that is the job of base.Witness.
//
// # Segments and startup
//
// The manifest holds twinkvWL, the format version, the first sequence, the number and size of each segment, and a CRC-32C.
// Segments start at 1 MiB and double up to a quarter of the log between checkpoints. A checkpoint flushes the applied
// state, and releases the older segments from the manifest. They stay until the cleaner has copied their values, and are
// then reused. A new segment is filled with zeros, unless batches average 64 KiB. That happens in wal.spare, in steps of
// 512 KiB, while the middle half of the previous segment is written.
//
// At startup, the log handles these findings:
//
//   - The last batch has sectors that were never written: It was never acknowledged, and is dropped.
//   - One flipped bit in a sector or in the manifest: Corrected from the checksum, and logged.
//   - Any other wrong checksum in a batch, including the last: Corrupt.
//   - An incomplete batch before a later one: Corrupt.
//   - A missing or truncated segment or manifest: Corrupt.
//   - An intact but older log: Detected by the peers and the controller.
//
// A log without a checkpoint for 10 minutes moves to a new segment and removes its spare ones, so that the cleaner gets the
// rest.
package wal
