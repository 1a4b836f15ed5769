// Package proof computes the verdict of a promotion from the answers of the surviving nodes. It changes no node.
//
// evidence.go bounds the state IDs that the fenced site can have used, verdict.go names those whose writes a shard may lack,
// and point.go finds the newest consistent point of the chosen logs. An Assessment combines the three.
//
// Guarantees:
//   - Given true evidence, every acknowledged write that is absent after a promotion carries a state ID
//     that the report names for its shard (I8).
//   - A report whose basis is proven rests on no statement of an operator about states, times or disks. If it
//     relies on the manual policy or the arbiter, it names a forced async state as its assumption (guard.go).
package proof
