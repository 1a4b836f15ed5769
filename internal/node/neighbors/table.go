package neighbors

import (
	"github.com/puvela/twinkv/internal/core/base"
)

// Table has the sums of the Record of all shards. The zero value is empty.
type Table struct {
	records       []Record // Indexed by shard.
	counts        []Count  // Indexed by node ID.
	changedShards []base.ShardID
	// temporaryCount is the number of records with IsTemporary.
	temporaryCount int
}

// Record is what one shard has added to a Table. It is empty for a shard without a replica.
type Record struct {
	// Nodes are the actual and intended members, with repetitions. Voters are among them, and empty unless the replica leads.
	Nodes, Voters []base.NodeID
	// IsTemporary is set if the replica is log-only, or its layout omits it.
	IsTemporary bool
	// isChanged is set while changedShards has the shard.
	isChanged bool
}

// Count has the occurrences of one node in the Nodes, and in the Voters, of all records.
type Count struct{ ReferenceCount, VoterCount int }

// InvalidateShard makes the next UpdateRecords rebuild the record of shard.
func (t *Table) InvalidateShard(shard base.ShardID) {
	if record := base.GetGrownElement(&t.records, int(shard)); !record.isChanged {
		record.isChanged, t.changedShards = true, append(t.changedShards, shard)
	}
}

// HasChanges reports whether InvalidateShard was called since UpdateRecords.
func (t *Table) HasChanges() bool { return len(t.changedShards) > 0 }

// UpdateRecords calls build with the emptied record of each invalidated shard.
func (t *Table) UpdateRecords(build func(base.ShardID, *Record)) {
	for _, shard := range t.changedShards {
		record := &t.records[shard]
		t.addRecord(record, -1)
		*record = Record{Nodes: record.Nodes[:0], Voters: record.Voters[:0]}
		build(shard, record)
		t.addRecord(record, 1)
	}
	t.changedShards = t.changedShards[:0]
}

// addRecord adds record to the sums if sign is 1, and subtracts it if sign is -1.
func (t *Table) addRecord(record *Record, sign int) {
	for _, id := range record.Nodes {
		base.GetGrownElement(&t.counts, int(id)).ReferenceCount += sign
	}
	for _, id := range record.Voters {
		t.counts[id].VoterCount += sign
	}
	if record.IsTemporary {
		t.temporaryCount += sign
	}
}

// GetRecord requires a shard that has been invalidated at some time.
func (t *Table) GetRecord(shard base.ShardID) Record { return t.records[shard] }

// CountTemporaryReplicas returns the number of records with IsTemporary.
func (t *Table) CountTemporaryReplicas() int { return t.temporaryCount }

// IterateCounts yields every ID up to the highest that a record has had, in order.
func (t *Table) IterateCounts(yield func(base.NodeID, Count) bool) {
	for index, count := range t.counts {
		if !yield(base.NodeID(index), count) {
			return
		}
	}
}
