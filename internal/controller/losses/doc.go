// Package losses is the ledger of the acknowledged writes that recoveries may have dropped. The controllers replicate it,
// pass it to each later generation, and never trim it.
//
// An entry stores facts: the verdict, the exports, the finished runs of `dr reconcile apply` and the operator's acceptance.
// Its State is a function of them, with these guarantees (I13, I18):
//
//   - An entry is open from the change that permits its recovery. A promotion without an entry or a verdict is StateUnknown.
//   - It closes only if an export of every replica and all removed writes were applied and each conflict is resolved, or if an
//     operator accepts the loss. An acceptance covers unapplied removed writes only if its request names them.
//   - It opens again if further writes may be missing, or if a disk returns of which only another copy was exported.
//     So it does if a forced recovery or an import follows an apply or a resolution that had not reached sync.
//   - CheckPurge keeps every store that may hold a write of an open entry (I11).
//
// A Ledger is a value without I/O. Its methods return a changed copy, and modify no stored message.
package losses
