package statequery

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// Answer is that of one process.
type Answer struct {
	*controlpb.StateAnswer
	Store   base.StoreID
	StateID base.StateID
}

// Round is one query to many processes.
type Round struct {
	StartedAt  env.Instant
	ClusterID  base.ClusterID
	Generation base.Generation

	id uint64
	// answers is ordered by node.
	answers []Answer
}

// NewRound returns a Round without answers.
func NewRound(environment env.Environment, clusterID base.ClusterID, generation base.Generation) *Round {
	return &Round{
		StartedAt: environment.GetInstant(), ClusterID: clusterID, Generation: generation, id: environment.GetRandom().Uint64(),
	}
}

// MakeQuery returns the message whose answers the Round accepts.
func (r *Round) MakeQuery(withDetails bool) *controlpb.Envelope {
	return &controlpb.Envelope{Query: &controlpb.StateQuery{Id: r.id, WithDetails: withDetails}}
}

// RecordAnswer reports whether answer belongs to r, which may be nil. It then replaces any earlier one of its sender.
func (r *Round) RecordAnswer(header *wire.Header, answer *controlpb.StateAnswer) bool {
	if r == nil || answer.Id != r.id || header.ClusterID != r.ClusterID || header.Generation != r.Generation {
		return false
	}
	index, found := r.searchAnswer(header.From.GetNode())
	if !found {
		r.answers = slices.Insert(r.answers, index, Answer{})
	}
	r.answers[index] = Answer{StateAnswer: answer, Store: header.From, StateID: header.StateID}
	return true
}

func (r *Round) searchAnswer(id base.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(r.answers, id, func(answer Answer, id base.NodeID) int { return cmp.Compare(answer.Store.GetNode(), id) })
}

// ListAnswers returns the answers in the order of their nodes. The caller must not modify them.
func (r *Round) ListAnswers() []Answer { return r.answers }

// FindAnswer returns an Answer with a nil StateAnswer if the process has not answered.
func (r *Round) FindAnswer(id base.NodeID) Answer {
	if index, found := r.searchAnswer(id); found {
		return r.answers[index]
	}
	return Answer{}
}

// FindHighestStateID returns the latest state that any sender has used.
func (r *Round) FindHighestStateID() (highest base.StateID) {
	for _, answer := range r.answers {
		highest = max(highest, answer.StateID)
	}
	return highest
}

// ListMembers returns the processes of site with role that are not removed.
func ListMembers(current *topology.Topology, site base.SiteID, role topology.Role) (members mode.NodeSet) {
	for _, node := range current.Nodes {
		if node.Role == role && node.Site == site && node.State != topology.NodeRemoved {
			members.Nodes = append(members.Nodes, node.ID)
		}
	}
	return members
}

// MakeAnswer starts the answer of a process with the node table current to the query of recipient.
func MakeAnswer(query *controlpb.StateQuery, current *topology.Topology, recipient base.NodeID) *controlpb.StateAnswer {
	answer := &controlpb.StateAnswer{Id: query.Id, TopologyVersion: current.Version, HasLayouts: len(current.Layouts) > 0}
	if node := current.FindNode(recipient); node != nil && node.State != topology.NodeRemoved {
		answer.RecipientStore = uint32(node.GetStore())
	}
	return answer
}
