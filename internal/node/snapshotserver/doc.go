// Package snapshotserver answers a storage node's requests to create, find and read a snapshot.
//
// Every node gives the same answer for the snapshot of a time. A read gets only a view with every entry of its snapshot, and
// CodeSnapshotUnavailable if another replica or a retry may serve it. Any replica can serve a read, in either site, and so can
// a node that takes no part in Raft (Server.SetSnapshotOnly). The number of unanswered requests is bounded.
//
// Package epoch runs the rounds that make the snapshots, and package snapshotread paces the accepted queries.
package snapshotserver
