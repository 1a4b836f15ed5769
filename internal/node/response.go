package node

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// makeResponse returns the node's reusable response. Its state ID is read here, after the commit.
func (n *Node) makeResponse(code command.Code) *command.Response {
	n.response = command.Response{Code: code, Generation: n.identity.Generation, StateID: n.identity.StateID}
	if n.topology != nil {
		n.response.TopologyVersion = n.topology.Version
	}
	return &n.response
}

// makeFailure returns a response that names the node to try next, if r knows one.
func (n *Node) makeFailure(r *replica, code command.Code) *command.Response {
	response := n.makeResponse(code)
	switch {
	case r == nil:
	case r.leadership != nil && r.group.GetTransferTarget() != 0:
		response.Leader = r.group.GetTransferTarget().GetNode()
	case r.leadership == nil && r.hasReachableLeader():
		response.Leader = r.group.GetLeader().GetNode()
	}
	return response
}

// respond answers w unless it is already answered.
func (n *Node) respond(w *waiter, response *command.Response) {
	if responder := w.responder; responder != nil {
		w.responder = nil
		responder.Respond(w.tag, response)
	}
}

// finishWrites hands the results of applied entries to the writes that proposed them.
func (r *replica) finishWrites(entries []raft.Entry, results []command.Result) {
	l, count := r.leadership, 0
	if l == nil {
		return
	}
	for i := 0; i < len(entries) && count < len(l.writes); i++ {
		write := &l.writes[count]
		if entries[i].Index != write.index || entries[i].Term != l.term {
			continue
		}
		count++
		write.result = results[i]
		if write.requireBothSites && write.responder != nil && r.group.GetTwoSiteIndex() < write.index {
			l.singleSiteWrites = append(l.singleSiteWrites, *write)
		} else {
			r.acknowledgeWrite(write)
		}
	}
	l.writes = dropFront(l.writes, count)
}

// respondToReplicatedWrites acknowledges the writes that waited for the other site and now have it.
func (r *replica) respondToReplicatedWrites() {
	l, count := r.leadership, 0
	for ; count < len(l.singleSiteWrites) && l.singleSiteWrites[count].index <= r.group.GetTwoSiteIndex(); count++ {
		r.acknowledgeWrite(&l.singleSiteWrites[count])
	}
	l.singleSiteWrites = dropFront(l.singleSiteWrites, count)
}

func (r *replica) acknowledgeWrite(write *pendingWrite) {
	n := r.node
	if commit := r.group.GetCommitIndex(); write.index > commit {
		panic(fmt.Sprintf("shard=%d: acknowledgment of index=%d exceeds commit index=%d", r.shard, write.index, commit))
	}
	response := n.makeResponse(command.CodeOK)
	response.Result = write.result
	// In sync the commit itself proves it, even if a learner swap has changed the voters since.
	response.BothSites = response.StateID.GetMode() == base.ModeSync || r.group.GetTwoSiteIndex() >= write.index
	n.statistics.recordWrite(response, n.now.Sub(write.acceptedAt))
	n.load.complete(write.size, n.now.Sub(write.acceptedAt))
	n.respond(&write.waiter, response)
}
