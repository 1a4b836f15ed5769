package admission

import (
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Group is the part of the controllers' group that admission needs. consensus.Leadership implements and documents it.
type Group interface {
	IsGenerationConfirmed() bool
	ConfirmGeneration()
	ListPeers() []consensus.PeerView
	GetPeer(id base.NodeID) consensus.PeerView
	HasQuorumWithout(replaced base.NodeID) bool
}

// Arbiter is implemented and documented by arbiterclient.Client.
type Arbiter interface {
	MayBeFenced(now, since env.Instant) bool
	IsSilentSince(now, since env.Instant) bool
}

// Host is the part of the leader that admission depends on.
type Host interface {
	// EvaluateEarlierDisk returns why a disk from before a promotion must wait, or why its node must discard it.
	EvaluateEarlierDisk(node *topology.Node, s *session.Session) (refusal, rebuildReason string)
	// GetRemovalSurvey returns the nodes whose removal waits for the answers of the shards' leaders, or zero values.
	GetRemovalSurvey() (id uint64, nodes []uint32)
}

// Options are the collaborators of a Gate.
type Options struct {
	ClusterName string
	// Site and Term are those of the leader.
	Site     base.SiteID
	Term     base.Term
	State    *metadata.State
	Sessions *session.Table
	Audit    *audit.Recorder
	Alarms   *alarm.Set
	Group    Group
	Arbiter  Arbiter
	Host     Host
}

// Gate decides on admissions and retirements during one term.
type Gate struct {
	ColdStart ColdStartGuard

	clusterName string
	site        base.SiteID
	state       *metadata.State
	sessions    *session.Table
	audit       *audit.Recorder
	alarms      *alarm.Set
	group       Group
	host        Host
	// witnessesCommittedAt is the last periodic commit of the sessions' witnesses.
	witnessesCommittedAt env.Instant
}

// NewGate returns the Gate of a term that has just begun.
func NewGate(options Options) *Gate {
	return &Gate{
		ColdStart: ColdStartGuard{
			state: options.State, sessions: options.Sessions, group: options.Group, arbiter: options.Arbiter,
			site: options.Site, term: options.Term,
		},
		clusterName: options.ClusterName, site: options.Site, state: options.State, sessions: options.Sessions,
		audit: options.Audit, alarms: options.Alarms, group: options.Group, host: options.Host,
		witnessesCommittedAt: options.Sessions.GetNow(),
	}
}
