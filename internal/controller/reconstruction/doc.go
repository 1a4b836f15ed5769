// Package reconstruction builds the first state of a controller group that replaces one without a quorum. It performs no I/O.
//
// Storage nodes and controllers hold only committed control state, so each part is taken from the answer with its highest
// version. The result guarantees:
//
//   - Its active state is the highest that any answer shows. State IDs follow a fixed sequence, so the group continues
//     the one that the lost group has used (I5).
//   - If a storage node does not answer, that node may have activated the next async state. The group then grants no
//     lease before it has passed through that state (I6).
//   - The versions of its topology, settings and control copy exceed all that a silent node can have.
//   - It keeps the admission of each running process, so writes continue. It keeps no evidence of a detachment.
//   - It keeps the ledger of missing writes, the table of stores and the recovery numbers of the shards.
//
// Below MinVersion, it needs a controller that has all that the storage nodes show, and raises the cluster version.
//
// A change of the settings or the nodes is lost if no process that answers has received it.
package reconstruction
