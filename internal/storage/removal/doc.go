// Package removal is the replicated state of the removals in one shard. A removal returns the shard to the consistent
// point of a promotion, and keeps the later writes where no reader sees them.
//
// The forced configuration of the promotion starts it, and locks the shard. The promoting command has no further role:
// whoever leads the shard plans steps from its history, and appends them (command.RemovalStep, package removaldriver).
//
//	forced configuration → RemovalStoring → RemovalUndoing → RemovalDone ─release→ deleted
//
// Guarantees:
//   - The State and the stored writes are a function of the log. Images and checksums include them, so every replica has
//     them, also after a repair, an import or another promotion.
//   - No key changes before all removed writes are stored. They share the space of the values in the history.
//   - No command changes or reads a key from the forced configuration until the last step. A job that is running at the
//     promotion ends first (package staging), so it is kept or removed whole.
//   - A step reads all its inputs before it writes. After each, a key has its last write or its state at the point.
//   - A new leader repeats the current phase from its start, because the histories of two replicas differ in their encoding.
//   - Only a release deletes stored writes. It follows their reapplication, or the acceptance of their loss.
//
// A salvage drops the history, and so abandons a running removal. Writes that were stored completely remain stored.
package removal
