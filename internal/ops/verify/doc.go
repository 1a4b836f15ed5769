// Package verify compares the replicas of every shard while the cluster serves writes.
//
// All replicas of a shard are hashed at the same log index. The hash covers keys, values, versions and
// deduplication records, so a missed delete changes it. A shard counts as matching only if every member
// of its configuration at that index has answered, and each site has one.
//
// A shard is incomplete after three attempts with the same members, or twelve in all. A node uses one core for the
// verification while clients write, and all but one otherwise.
package verify
