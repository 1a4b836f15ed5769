// Package removal tests and measures a consistent promotion that removes many writes from one shard.
package removal
