package raft

// PrefetchState loads the Group itself into the processor's cache. The caller must store the result
// somewhere, or the compiler removes the loads. The fields are about one cache line apart.
func (g *Group) PrefetchState() uint64 {
	return uint64(g.id) + uint64(g.state.Commit) + uint64(g.log.dataSize) + uint64(len(g.configs)) + uint64(g.marker) + g.readContext
}

// PrefetchReferences is PrefetchState for what the Group points to.
func (g *Group) PrefetchReferences() (sum uint64) {
	sum = uint64(len(g.latestConfig.Members))
	if entries := g.log.entries; len(entries) > 0 {
		sum += uint64(entries[len(entries)-1].Index)
	}
	if l := g.leadership; l != nil {
		p := &l.inlinePeers
		sum += uint64(l.firstIndex) + uint64(p[0].ID) + uint64(p[0].next) + uint64(p[1].ID) + uint64(p[1].sentRetain) +
			uint64(p[2].next) + uint64(p[3].ID) + uint64(p[3].retryCount)
	}
	return sum
}

// PrefetchMembers follows PrefetchReferences. Only the groups of a new cluster share their configurations.
func (g *Group) PrefetchMembers() (sum uint64) {
	if members := g.latestConfig.Members; len(members) > 0 {
		sum = uint64(members[0].ID) + uint64(members[len(members)-1].ID)
	}
	if peers := g.getPeers(); len(peers) > 0 { // PrefetchReferences omits a third voter, which is the last peer.
		sum += uint64(peers[len(peers)-1].ID) + uint64(peers[len(peers)-1].retryCount)
	}
	return sum
}

// PrefetchCommitted is PrefetchState for the start of the data that TakeCommitted returns next.
func (g *Group) PrefetchCommitted() uint64 {
	if entries := g.log.getRange(g.applied.Index, g.state.Commit); len(entries) > 0 && len(entries[0].Data) > 0 {
		return uint64(entries[0].Data[0])
	}
	return 0
}
