package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/neighbors"
)

// invalidateNeighbors must accompany each change of an input of buildNeighborRecord.
func (r *replica) invalidateNeighbors() {
	r.partition.assertSerial()
	r.partition.neighbors.InvalidateShard(r.shard)
}

// HaveNeighborsChanged reports whether a replica or its configuration has changed since CollectNeighbors.
func (p *Partition) HaveNeighborsChanged() bool {
	return p.neighbors.HasChanges() || p.transactions.exchange.HasNewTargets()
}

// CollectNeighbors calls addNeighbor for the other members of every hosted shard, actual and intended. It also
// updates the number of temporary replicas and the peers' voterCount, which have the same inputs.
func (p *Partition) CollectNeighbors(addNeighbor func(base.NodeID)) {
	p.neighbors.UpdateRecords(func(shard base.ShardID, record *neighbors.Record) {
		if r := p.findReplica(shard); r != nil {
			r.buildNeighborRecord(record)
		}
	})
	if invariants.Enabled {
		for r := range p.iterateReplicas {
			r.checkNeighborRecord()
		}
	}
	visitNode := func(id base.NodeID) {
		if id != 0 && id != p.options.Self.ID {
			addNeighbor(id)
		}
	}
	p.collectCoordinatorNeighbors(visitNode)
	p.transactions.collectTargets(visitNode)
	for id, count := range p.neighbors.IterateCounts {
		if count.ReferenceCount > 0 {
			visitNode(id)
		}
		if remote := p.findPeer(id); remote != nil {
			remote.voterCount = count.VoterCount
		}
	}
}

// buildNeighborRecord fills record, which must be empty.
func (r *replica) buildNeighborRecord(record *neighbors.Record) {
	layout := r.getLayout()
	record.Nodes = append(record.Nodes, layout[:]...)
	for _, member := range r.getMembers() {
		record.Nodes = append(record.Nodes, member.ID.GetNode())
		if member.Voter && r.leadership != nil {
			record.Voters = append(record.Voters, member.ID.GetNode())
		}
	}
	if r.comparison != nil {
		r.comparison.VisitCandidateMembers(func(id base.NodeID) { record.Nodes = append(record.Nodes, id) })
	}
	if r.leadership != nil && r.leadership.needsHost {
		record.Nodes = append(record.Nodes, r.listHosts()...)
	}
	record.IsTemporary = !r.isAssigned() || r.group.IsLogOnly()
}

// checkNeighborRecord detects a missing call of invalidateNeighbors. For a dirty replica, flush has yet to make it.
func (r *replica) checkNeighborRecord() {
	var expected neighbors.Record
	r.buildNeighborRecord(&expected)
	actual := r.partition.neighbors.GetRecord(r.shard)
	isEqual := slices.Equal(actual.Nodes, expected.Nodes) && slices.Equal(actual.Voters, expected.Voters) &&
		actual.IsTemporary == expected.IsTemporary
	if !isEqual && !r.isDirty {
		invariants.Failf("shard=%d has neighbor record=%+v, expected %+v", r.shard, actual, expected)
	}
}
