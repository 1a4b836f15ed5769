// Package verify compares the replicas of every shard while the cluster serves writes.
//
// All replicas of a shard are hashed at the same log index. The hash covers keys, values, versions and
// deduplication records, so a missed delete changes it. A shard counts as matching only if every member
// of its configuration at that index has answered, and each site has one.
package verify
