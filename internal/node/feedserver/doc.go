// Package feedserver answers the queries of the change feed on a storage node. Package feed states their guarantees.
//
// It keeps no state for a consumer. A read costs the node's thread one check for each shard, and reads the disk on a worker.
// At most workerCount pages are being read, and maxWaitingCount wait, so no number of consumers delays a write or exhausts memory.
package feedserver
