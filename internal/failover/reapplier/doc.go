// Package reapplier sends the commands of `dr reconcile apply` to the shard leaders. The commands of one shard execute in
// order, and each is repeated until a leader answers it.
package reapplier
