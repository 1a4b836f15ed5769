// Package neighbors counts the nodes with which a node shares shards.
//
// Only the records of changed shards are recomputed, because a visit of 20,000 replicas delays the node's writes by over 10 ms.
package neighbors
