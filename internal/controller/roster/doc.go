// Package roster plans the changes of the cluster's node table: additions, drains, removals, retirements and new addresses.
//
// A node ID is never reused. A removal or a retirement needs the answers of the shards' leaders that every shard keeps a
// majority without the node, or an operator's confirmation of the loss (removal.go). An error has a gRPC status, unless it is
// ErrSurveyPending.
package roster
