// Package verdict describes what a promotion may have lost, and amends that when later evidence disproves it (I8). It performs
// no I/O. The operator's process, the nodes and the controllers share it. Package proof computes the first verdict.
//
// Merging two records never removes a possibly missing state ID, and two holders agree after one exchange.
//
// # Amendments
//
//   - A returning disk amends the report if it has a state ID of the fenced generation above highest_acked_state_id, or
//     above a nonzero highest_fenced_site_state_id.
//   - So does a client, a returning controller or the audit log, unless the fence stopped every storage node of both sites,
//     each with a current disk.
//   - "dr reconcile" amends it if a store has such an ID, or if a committed write was dropped from a shard that the report
//     does not list.
package verdict
