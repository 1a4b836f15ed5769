package node

import (
	"github.com/puvela/twinkv/internal/core/command"
)

// finishRead answers a read whose query has run, unless it requires both sites and the other site lacks an
// entry that the query observed.
//
// Once a secondary voter holds read.observedIndex, a promotion keeps that entry. The entry is committed and
// belongs to the term in which the read was accepted, so every log that outranks that voter's contains it.
func (n *Node) finishRead(read *readOperation) {
	if read.bothSitesTerm == 0 || read.responder == nil {
		n.answerRead(read, 0)
		return
	}
	r := n.findReplica(read.shard)
	switch {
	case r == nil || r.leadership == nil || r.leadership.term != read.bothSitesTerm:
		n.load.release(0)
		n.respond(&read.waiter, n.makeFailure(r, command.CodeNotLeader))
	case read.observedIndex <= r.group.GetTwoSiteIndex():
		n.answerRead(read, 0)
	default:
		// The page stays in memory, so the read counts towards the node's limit with its size from here on.
		n.load.release(0)
		n.load.acquire(read.pageSize)
		r.leadership.singleSiteReads = append(r.leadership.singleSiteReads, *read)
		r.watch()
	}
}

// respondToReplicatedReads answers the reads that waited for the other site and now have it.
func (r *replica) respondToReplicatedReads() {
	l, count := r.leadership, 0
	for ; count < len(l.singleSiteReads) && l.singleSiteReads[count].observedIndex <= r.group.GetTwoSiteIndex(); count++ {
		read := &l.singleSiteReads[count]
		r.node.answerRead(read, read.pageSize)
	}
	l.singleSiteReads = dropFront(l.singleSiteReads, count)
}

// answerRead sends the page of read, which holds acquiredSize bytes of the node's load limit.
func (n *Node) answerRead(read *readOperation, acquiredSize int) {
	response := n.makeResponse(command.CodeOK)
	if n.isServing {
		response.Page, response.BothSites = read.page, read.bothSitesTerm != 0
	} else {
		response.Code = command.CodeNotServing
	}
	n.statistics.readCount++
	n.load.complete(acquiredSize, n.now.Sub(read.acceptedAt))
	n.respond(&read.waiter, response)
}
