package leader

import (
	"log/slog"
	"time"

	"github.com/puvela/twinkv/internal/controller/arbiterclient"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/switchover"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/drift"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// Proposer is the controllers' log during the term of a Leader. consensus.Leadership implements and documents it.
type Proposer interface {
	GetTerm() base.Term
	IsCurrent() bool
	GetAppliedIndex() base.LogIndex
	IsFullyApplied() bool
	CanPropose() bool
	Propose(change *controlpb.Change)
}

// Group is what the controllers know and do outside their log. consensus.Leadership implements and documents it.
type Group interface {
	GetGrantor() *mode.Grantor
	TakeGrants() []mode.Grant
	IsConfirmedAfter(instant env.Instant) bool

	GetNodeEvidence() consensus.NodeEvidence
	IsGenerationConfirmed() bool
	MayLackCommittedChange() bool
	ConfirmGeneration()

	ListPeers() []consensus.PeerView
	GetPeer(id base.NodeID) consensus.PeerView
	HasQuorumWithout(replaced base.NodeID) bool
	ComputeRoundTripP99(site base.SiteID) time.Duration

	ReconcileMembers(readyAt env.Instant)
	AreVotersSettled() bool
}

// Options describe the process that a Leader runs in.
type Options struct {
	Self        topology.Node
	ClusterName string
	// Environment supplies the wall clock and random numbers.
	Environment  env.Environment
	Logger       *slog.Logger
	SendEnvelope func(to base.NodeID, envelope *controlpb.Envelope)
	CallArbiter  arbiterclient.Caller
	Paths        switchover.PathChecker
	// Drift and ProcessAlarms hold what this process would report to another leader. A Leader only reads them.
	Drift         *drift.Monitor
	ProcessAlarms *alarm.Set
	// LearnedRevokedNames are those that other processes have sent to this one. A Leader only reads them.
	LearnedRevokedNames *topology.NameList
}
