package clusterstatus

import (
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

// Input is the leader's knowledge at one instant.
type Input struct {
	ClusterName string
	// Self is the leader.
	Self     topology.Node
	WallTime time.Time
	State    *metadata.State
	// Processes is parallel to State.Topology.Nodes.
	Processes []*Process

	// AdmissionRefusal is why some or all storage nodes are not admitted at present, or "".
	AdmissionRefusal string
	// WaitingFor describes what the next mode switch or recovery step waits for, and Operation the running moves.
	WaitingFor, Operation string
	// Alarms concern the whole cluster.
	Alarms []alarm.Alarm
	// Promotion is the verdict of the promotion that started this generation, or nil.
	Promotion *twinkvv1.PromotionStatus
	// MissingWrites is the field of the status.
	MissingWrites []*twinkvv1.MissingWrites
	// IsPromotionReady is set if the secondary site could take over every shard.
	IsPromotionReady bool
	// IsPlanOverdue is set if no node has sent the plan of the last promotion, which an exact export needs.
	IsPlanOverdue bool
	// IsSyncProvable, IsAsyncBlocked, ArbiterHealth and ArbiterMaxVersion are the fields of the status.
	IsSyncProvable, IsAsyncBlocked bool
	ArbiterHealth                  string
	ArbiterMaxVersion              uint32
	// HasWaitingMove is set if the admission of a moved store needs an async state.
	HasWaitingMove bool
	// NodesAwaitedByFeed are the secondary nodes whose replicas keep the default change feed paused.
	NodesAwaitedByFeed []base.NodeID
	// PropagationTime is how long the active state took to become durable on every reachable node, or zero.
	PropagationTime time.Duration
	// RoundTripP99 is the leader's round trip to the controllers of each site.
	RoundTripP99 [base.SiteCount]time.Duration
	// ForegroundRate and CatchUpBudget are bytes per second on the link.
	ForegroundRate, CatchUpBudget float64
	Backlog                       budget.BacklogTrend
	// LongestCatchUpSeconds is the estimate for the node that will finish last.
	LongestCatchUpSeconds float64
}

// Process is a storage node or a controller, as its last message shows it.
type Process struct {
	Node    *topology.Node
	StateID base.StateID
	Alarms  []*twinkvv1.Alarm
	// Configuration is nil unless the process is live and admitted.
	Configuration *controlpb.ProcessConfiguration
	// HasQuarantinedStore is from the last report, however old.
	HasQuarantinedStore bool
	// Handovers have not expired. The oldest is first.
	Handovers []Handover
	// ContactAge is the time since the last message, or since the leader became ready if there is none.
	ContactAge time.Duration
	// IsLive is set if that message has not expired.
	IsLive bool
	// IsAdmitted is set if it came from the admitted disk of Node.
	IsAdmitted bool
	// IsUp is set if the process is live and admitted, and its disk is not stalled.
	IsUp bool

	// ControllerRole is empty for a storage node.
	ControllerRole string

	// Load and Conditions are nil until the process of a storage node, Incarnation, reports them.
	Incarnation base.IncarnationID
	Load        *controlpb.Load
	Conditions  *controlpb.ShardConditions
	// IsUnanswered is set if a storage node does not receive the leader's directives.
	IsUnanswered bool
	// IsUnreferenced is set if the node is draining, and every shard has committed a configuration without it.
	IsUnreferenced bool
}

// iterateStorageNodes yields each storage node that is not removed, in ID order.
func (in *Input) iterateStorageNodes(yield func(*Process) bool) {
	for _, process := range in.Processes {
		if process.Node.Role == topology.RoleStorage && process.Node.State != topology.NodeRemoved && !yield(process) {
			return
		}
	}
}

// iterateLoads yields the last Load of each storage node that is up.
func (in *Input) iterateLoads(yield func(*Process, *controlpb.Load) bool) {
	for process := range in.iterateStorageNodes {
		if process.IsUp && process.Load != nil && !yield(process, process.Load) {
			return
		}
	}
}
