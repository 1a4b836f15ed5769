// Package verdict describes what a promotion may have lost, and amends that when later evidence disproves it (I8). It performs
// no I/O. The operator's process, the nodes and the controllers share it. Package proof computes the first verdict.
//
// Merging two records never removes a possibly missing state ID, and two holders agree after one exchange.
//
// # Amendments
//
//   - A returning disk. Amends the report if: It has a state ID of the fenced generation above highest_acked_state_id, or
//     above a nonzero highest_fenced_site_state_id.
//   - A client, a returning controller or the history. Amends the report if: The same, unless the fence stopped every
//     storage node of both sites, each with a current disk.
//   - "dr reconcile". Amends the report if: A store has such an ID, or a committed write was dropped from a shard that the
//     report does not list.
package verdict
