// Package admission decides which process and which disk represent each node.
//
// It guarantees that:
//
//   - a disk that was replaced, retired or rolled back is never admitted (I9; admission.go, disk_evidence.go);
//   - a new disk displaces an earlier one only if no shard needs that (I11; disk_replacement.go);
//   - outside sync, the displaced disk remains a source for a promotion until the next sync state (I11; retirement.go);
//   - a site that has stopped admits no storage node until a promotion is ruled out (cold_start.go);
//   - a retirement is confirmed only once every promotion would learn of it (retirement.go).
package admission
