package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// neighborTable has the sums of the neighborRecord of all shards. Only the records of changed shards are
// recomputed, because a visit of 20,000 replicas delays the node's writes by over 10 ms.
type neighborTable struct {
	records       []neighborRecord // Indexed by shard.
	counts        []neighborCount  // Indexed by node ID.
	changedShards []base.ShardID
	// temporaryCount is the number of records with isTemporary.
	temporaryCount int
}

// neighborRecord is what one shard has added to a neighborTable. It is empty for a shard without a replica.
type neighborRecord struct {
	// nodes are the actual and intended members, with repetitions. voters is empty unless the replica leads.
	nodes, voters []base.NodeID
	// isTemporary is set if the replica is log-only, or its layout omits it.
	isTemporary bool
	// isChanged is set while changedShards has the shard.
	isChanged bool
}

// neighborCount has the occurrences of one node in the nodes, and in the voters, of all records.
type neighborCount struct{ referenceCount, voterCount int }

// invalidateNeighbors must accompany each change of an input of buildNeighborRecord.
func (r *replica) invalidateNeighbors() {
	r.partition.assertSerial()
	table := &r.partition.neighbors
	if record := getGrownElement(&table.records, int(r.shard)); !record.isChanged {
		record.isChanged, table.changedShards = true, append(table.changedShards, r.shard)
	}
}

// HaveNeighborsChanged reports whether a replica or its configuration has changed since CollectNeighbors.
func (p *Partition) HaveNeighborsChanged() bool {
	return len(p.neighbors.changedShards) > 0 || p.transactions.exchange.HasNewTargets()
}

// CollectNeighbors calls addNeighbor for the other members of every hosted shard, actual and intended. It also
// updates temporaryCount and the peers' voterCount, which have the same inputs.
func (p *Partition) CollectNeighbors(addNeighbor func(base.NodeID)) {
	p.updateNeighborRecords()
	visitNode := func(id base.NodeID) {
		if id != 0 && id != p.options.Self.ID {
			addNeighbor(id)
		}
	}
	p.collectCoordinatorNeighbors(visitNode)
	p.transactions.collectTargets(visitNode)
	for index, count := range p.neighbors.counts {
		if count.referenceCount > 0 {
			visitNode(base.NodeID(index))
		}
		if remote := p.findPeer(base.NodeID(index)); remote != nil {
			remote.voterCount = count.voterCount
		}
	}
}

func (p *Partition) updateNeighborRecords() {
	table := &p.neighbors
	for _, shard := range table.changedShards {
		record := &table.records[shard]
		table.addRecord(record, -1)
		*record = neighborRecord{nodes: record.nodes[:0], voters: record.voters[:0]}
		if r := p.findReplica(shard); r != nil {
			r.buildNeighborRecord(record)
		}
		table.addRecord(record, 1)
	}
	table.changedShards = table.changedShards[:0]
	if invariants.Enabled {
		for r := range p.iterateReplicas {
			r.checkNeighborRecord()
		}
	}
}

// buildNeighborRecord fills record, which must be empty.
func (r *replica) buildNeighborRecord(record *neighborRecord) {
	layout := r.getLayout()
	record.nodes = append(record.nodes, layout[:]...)
	for _, member := range r.getMembers() {
		record.nodes = append(record.nodes, member.ID.GetNode())
		if member.Voter && r.leadership != nil {
			record.voters = append(record.voters, member.ID.GetNode())
		}
	}
	if r.comparison != nil {
		r.comparison.VisitCandidateMembers(func(id base.NodeID) { record.nodes = append(record.nodes, id) })
	}
	if r.leadership != nil && r.leadership.needsHost {
		record.nodes = append(record.nodes, r.listHosts()...)
	}
	record.isTemporary = !r.isAssigned() || r.group.IsLogOnly()
}

// checkNeighborRecord detects a missing call of invalidateNeighbors. For a dirty replica, flush has yet to make it.
func (r *replica) checkNeighborRecord() {
	var expected neighborRecord
	r.buildNeighborRecord(&expected)
	actual := r.partition.neighbors.records[r.shard]
	isEqual := slices.Equal(actual.nodes, expected.nodes) && slices.Equal(actual.voters, expected.voters) &&
		actual.isTemporary == expected.isTemporary
	if !isEqual && !r.isDirty {
		invariants.Failf("shard=%d has neighborRecord=%+v, expected %+v", r.shard, actual, expected)
	}
}

// addRecord adds record to the sums if sign is 1, and subtracts it if sign is -1.
func (t *neighborTable) addRecord(record *neighborRecord, sign int) {
	for _, id := range record.nodes {
		getGrownElement(&t.counts, int(id)).referenceCount += sign
	}
	for _, id := range record.voters {
		t.counts[id].voterCount += sign
	}
	if record.isTemporary {
		t.temporaryCount += sign
	}
}

// getGrownElement returns the element at index, after appending zero values to elements if it is too short.
func getGrownElement[T any](elements *[]T, index int) *T {
	if index >= len(*elements) {
		*elements = append(*elements, make([]T, index+1-len(*elements))...)
	}
	return &(*elements)[index]
}
