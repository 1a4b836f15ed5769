// Package verification finds the log entry at which `twinkv verify` captures each replica of a node.
//
// A Run gets at most one image of each shard: that after the first applied entry with its token. A node has a bounded number of runs.
package verification
