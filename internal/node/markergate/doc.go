// Package markergate decides when a node's leaders append their recovery markers in sync-recover.
//
// After its marker a shard commits in both sites, so its writes would wait for a secondary node whose log and
// processors are busy with the backlog of the other shards. They would gain no guarantee: sync starts only after the
// last marker, and until then every write is acknowledged as one that may be lost.
package markergate
