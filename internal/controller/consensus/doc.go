// Package consensus replicates a metadata.State among the controllers. It decides nothing about its content.
//
// The controllers of the primary site are the voters of one Raft group, and those of the secondary site are its
// learners. A Replica guarantees:
//
//   - GetState shows only committed changes, in log order.
//   - It votes only after a majority has compared its disk with their witnesses of it. An empty or rolled-back
//     disk joins under a new replica ID (I9).
//   - While a voter that could expose a rollback is silent, it elects no leader without a primary replica of each shard (I5).
//   - At most one group of a generation has a quorum, and none does after it learns of a later generation.
//   - A new Leadership learns an upper bound of the lease grants of all earlier ones (I6).
//
// The files, in the order of a replica's life:
//
//	storage.go     replays the log, and writes its batches and checkpoints
//	peer.go        exchanges heartbeats, and verifies the disk
//	bootstrap.go   creates the group of a new cluster or of a promoted site
//	recovery.go    replaces a group that has lost its quorum
//	image.go       joins a group, or catches up with it
//	replica.go     steps Raft, campaigns, and applies committed changes
//	leadership.go  proposes changes and grants leases during one term
//	rounds.go      carries the bound of the lease grants between leader and followers
//	members.go     moves the voters and the leadership to the primary site
package consensus
