// Package shardforcing has the steps of a promotion and of a forced recovery that read or change a node's replicas. Package
// participant calls them, and package lineage chooses the logs.
//
// A description of the replicas (survey.go) covers their unapplied entries too. Only a chosen replica of this store is forced, and
// a promotion deletes every replica that is no voter of its shard's choice.
package shardforcing
