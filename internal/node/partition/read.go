package partition

import "github.com/puvela/twinkv/internal/core/command"

// finishRead answers a read whose query has run, unless it requires both sites and the other site lacks an
// entry that the query observed.
//
// Once a secondary voter holds read.observedIndex, a promotion keeps that entry. The entry is committed and
// belongs to the term in which the read was accepted, so every log that outranks that voter's contains it.
func (p *Partition) finishRead(read *readOperation) {
	r := p.findReplica(read.shard)
	switch {
	// A former leader may have applied its successor's entries, which only the successor holds back during a snapshot round.
	case r == nil || r.leadership == nil, read.bothSitesTerm != 0 && read.bothSitesTerm != r.leadership.term:
		p.load.ReleaseRequest(0)
		p.respond(&read.waiter, p.makeFailure(r, command.CodeNotLeader))
	case read.bothSitesTerm == 0 || read.responder == nil || read.observedIndex <= r.group.GetTwoSiteIndex():
		r.answerRead(read, 0)
	default:
		// The page stays in memory, so the read counts towards the node's limit with its size from here on.
		p.load.ReleaseRequest(0)
		p.load.AcceptRequest(read.pageSize)
		r.leadership.singleSiteReads = append(r.leadership.singleSiteReads, *read)
		r.watch()
	}
}

// respondToReplicatedReads answers the reads that waited for the other site and now have it.
func (r *replica) respondToReplicatedReads() {
	l, count := r.leadership, 0
	for ; count < len(l.singleSiteReads) && l.singleSiteReads[count].observedIndex <= r.group.GetTwoSiteIndex(); count++ {
		read := &l.singleSiteReads[count]
		r.answerRead(read, read.pageSize)
	}
	l.singleSiteReads = dropFront(l.singleSiteReads, count)
}

// answerRead sends the page of read, which holds acquiredSize bytes of the node's load limit.
func (r *replica) answerRead(read *readOperation, acquiredSize int) {
	p := r.partition
	response := p.makeResponse(command.CodeOK)
	response.Page, response.BothSites = read.page, read.bothSitesTerm != 0
	p.statistics.readCount++
	p.load.CompleteRequest(acquiredSize, p.now.Sub(read.acceptedAt))
	r.respondWithState(&read.waiter, response)
}
