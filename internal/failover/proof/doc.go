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
//
// # The consistent point
//
// After a link cut the newest complete snapshot lacks the last sync writes, so a consistent promotion needs the end of sync
// as a further point. The upper bits of an epoch count the async states: a node that persists one raises its epoch to that
// state's first epoch, and no sync response exposes an entry from there on. The promotion
// (internal/failover/proof/point.go) takes the async state after the last sync state that its majority has consented to.
// Without a later complete snapshot it keeps all entries below that first epoch, given two facts:
//
//   - Order: each such write was sent before every async response. Proof: The barrier is known to be complete. Or the write
//     reached its secondary node before that node's last lease expired; a node stores the shards that got one later.
//   - Coverage: no write that an earlier response exposed is missing. Proof: Each member that can have voted answers with a
//     current disk, or the shard's log reaches the first epoch.
//
// If one is not proven, the promotion succeeds only if no write lies between the newest complete snapshot and the first
// epoch.
package proof
