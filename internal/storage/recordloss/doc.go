// Package recordloss describes the replicated records of one shard that damage has made unreadable, in terms that are
// the same on every replica. Its operations are exact: they neither widen nor narrow a set.
package recordloss
