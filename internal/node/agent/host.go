// Package agent is a storage node's side of the controller protocol: admission, topology and state
// updates, leases, reports and the forwarding of operator requests.
//
// It stores a copy of the control state, from which lost controllers are recovered (control_copy.go), and asks
// its peers if no leader answers (peer_evidence.go).
//
// An Agent is part of the node's state machine and runs on its thread. It acknowledges a prepared state,
// a secondary node set or a lease only after the Host has made it durable. Its steady-state traffic does
// not depend on the shard count.
package agent

import (
	"log/slog"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/storage/space"
)

// Identity is what a node knows about itself from its own disk.
type Identity struct {
	Node base.NodeID
	// DiskID is chosen at random when the data directory is created.
	DiskID     uint64
	ClusterID  base.ClusterID
	Generation base.Generation
	// Store has epoch 0 until the data directory is first admitted.
	Store base.StoreID
	// StateID is the active state, which is durable.
	StateID     base.StateID
	Incarnation base.IncarnationID
	Sequence    base.LogSequence
	Fenced      bool
	// IsDiskVerified is set if the disk is known to hold all that earlier processes promised.
	IsDiskVerified bool
	IsServing      bool
	// LocationID is controlpb.DiskReport.LocationId.
	LocationID uint64
}

// StoredState is what other parts of a node know of the control state of its generation.
type StoredState struct {
	// Layouts are packed. LayoutsVersion is their topology version, or zero if none is known.
	Layouts        []byte
	LayoutsVersion uint64
	PeerWitnesses  []*controlpb.Witness
	// PromotionRecord is nil unless the node took part in the promotion.
	PromotionRecord *controlpb.PromotionRecord
}

// Admission allows the running process to vote, acknowledge and serve.
type Admission struct {
	ClusterID  base.ClusterID
	Generation base.Generation
	Store      base.StoreID
	StateID    base.StateID
	// Bootstrap is set for epoch 1 of generation 1: the node creates its initial replicas from
	// BootstrapLayouts, unless it has already done so.
	Bootstrap        bool
	BootstrapLayouts []topology.Layout
}

// MaxLaggingCount bounds ShardReport.Lagging.
const MaxLaggingCount = 32

// LaggingShard is a shard that is not current in both sites.
type LaggingShard struct {
	Shard         base.ShardID
	Reason        string
	LagEntryCount uint64
}

// PeerReport is a node's view of another storage node.
type PeerReport struct {
	Node        base.NodeID
	Live        bool
	RoundTrip   time.Duration
	SyncLatency time.Duration
}

// CatchUpReport describes the replicas of a node that pull data.
type CatchUpReport struct {
	ShardCount     int
	RemainingBytes int64
	// ReceivedBytes is cumulative and counts only cross-site traffic.
	ReceivedBytes int64
}

// ShardReport summarizes a node's replicas. All counts but ReplicaCount and TemporaryCount cover only the shards
// that it leads.
type ShardReport struct {
	ReplicaCount int
	LeaderCount  int
	// ServingCount counts the leaders that have committed in their term and reach a quorum.
	ServingCount int
	// BlockedCount counts the shards in which an entry that a majority holds has waited 500 ms for the
	// secondary site. A shard without a reachable majority is not blocked.
	BlockedCount int
	// BlockedWait is the longest wait of those entries.
	BlockedWait time.Duration
	// LaggingCount counts the shards that are not current in both sites.
	LaggingCount int
	// UnsettledCount counts the shards whose configuration or leader differs from the Layout that was
	// last passed to SetTopology.
	UnsettledCount int
	// IsSlow is set while the node is much slower than the others of its site.
	IsSlow bool
	// UnprotectedCount counts the serving shards that one more dead node would stop.
	UnprotectedCount int
	// ThirdVoterCount counts the shards that have a temporary third voter.
	ThirdVoterCount int
	// TemporaryCount is the part of ReplicaCount that is log-only, or that no layout assigns to the node.
	TemporaryCount int
	// UnconfirmedCount counts the serving shards without a reachable replica in the other site.
	UnconfirmedCount int
	// ConditionsVersion increases whenever the result of Host.ListShardConditions changes.
	ConditionsVersion uint64
	// Lagging has at most MaxLaggingCount elements, the furthest behind first.
	Lagging []LaggingShard
	// LagEntryCount counts the committed entries that no replica in the other site is known to hold.
	LagEntryCount uint64
	// RecoveredShards lists the shards whose marker for RecoveredStateID is committed and on every live
	// learner. While RecoveredStateID is unchanged, the list only grows at its end.
	RecoveredStateID base.StateID
	RecoveredShards  []base.ShardID

	Peers          []PeerReport
	DiskStalled    bool
	NetworkStalled bool
	Disk           space.Usage
	// StoredSize is the size of the applied state on disk.
	StoredSize int64

	// These counters are cumulative since the process started.
	WriteCount               uint64
	SyncWriteCount           uint64
	SingleSiteWriteCount     uint64
	ReadCount                uint64
	CrossSiteForegroundBytes uint64
	// LaggingWriteBytes counts the commands of shards that were not current in the other site.
	LaggingWriteBytes uint64
	// WriteLatencies covers the last second.
	WriteLatencies []*controlpb.LatencyBucket
	ArchiveSize    int64
	CatchUp        CatchUpReport
	Snapshots      epoch.Progress
	// StoredFloor is the highest durable argument of Host.StoreFloor in this generation.
	StoredFloor base.Snapshot
}

// Host is the node that an Agent belongs to.
type Host interface {
	GetIdentity() Identity
	MakeHeader(kind wire.Kind) wire.Header
	// RaiseVersion sets the lowest version of the node's later log batches and frames.
	RaiseVersion(next version.Version)
	// IsRolledBack compares a witness with the node's own history.
	IsRolledBack(witness base.Witness) bool
	// MakeDiskReport and ReceiveDiskDirective exchange evidence about disks. A directive precedes Admit.
	MakeDiskReport() *controlpb.DiskReport
	ReceiveDiskDirective(directive *controlpb.DiskDirective)
	// HandleRollback takes the controllers' witness, which the disk contradicts. It precedes Rebuild.
	HandleRollback(witness base.Witness)
	// Rebuild stops the node, moves its directory aside and restarts it empty.
	Rebuild(reason string)
	// Retire ends the node's part in Raft, because its generation has removed it.
	Retire()
	// Admit is called after SetTopology and SetSettings, once for each process and generation.
	Admit(admission Admission)
	// SetServingDeadline makes the node's leaders refuse all requests after deadline, unless that is zero.
	SetServingDeadline(deadline env.Instant)
	DescribeStoredState() StoredState
	// AdoptStateID persists and then activates a higher state, and calls Agent.ReportNow once it is durable.
	AdoptStateID(id base.StateID)
	// SetTopology replaces the topology. If changed is nil, any layout may have changed.
	SetTopology(current *topology.Topology, changed []base.ShardID)
	SetSettings(settings topology.Settings)
	// SetLease follows each change of the lease, which was granted in stateID and is valid before expiresAt.
	// consentedSyncID is the last sync state that the node has consented to.
	SetLease(stateID base.StateID, expiresAt env.Instant, consentedSyncID base.StateID)
	// SetBarrierPhase passes on the phase of stateID. It reports whether that ended a hold which had lasted since this
	// process activated the state.
	SetBarrierPhase(stateID base.StateID, phase mode.BarrierPhase) (hasHeld bool)
	// SetCatchUpBudget sets the rate at which this node may pull data from the other site.
	// Foreground traffic does not displace protectedRate, which is a part of rate. Both are in bytes per second.
	SetCatchUpBudget(rate, protectedRate int64)
	// SetSecondaryEpoch sets the epoch back to which the node keeps history for the secondary site.
	SetSecondaryEpoch(epoch base.Epoch)
	// StoreFloor persists a floor that is above the stored one, and then calls done.
	StoreFloor(proposed base.Snapshot, done func())
	// ConfirmFloor takes the epoch of a floor that a majority of the secondary nodes has persisted, or zero, from a directive of stateID.
	ConfirmFloor(stateID base.StateID, epoch base.Epoch)
	// RaiseFeedFloor takes the epoch up to which the default change feed may deliver, or zero.
	RaiseFeedFloor(epoch base.Epoch)
	// CollectReport takes time proportional to the number of active shards. The Agent does not retain
	// the slices of the result.
	CollectReport() ShardReport
	// ListShardConditions returns the shards that the node serves as leader. It reads every replica.
	ListShardConditions() []*controlpb.ConditionGroup
	// GetAlarms returns the alarms that every report carries.
	GetAlarms() *alarm.Set
	// SaveRecord stores a small value that survives checkpoints; the last value of a key wins. If done
	// is not nil, it runs once the value is durable.
	SaveRecord(key string, value []byte, done func())
	// LoadRecord returns the last durable value of key, or nil.
	LoadRecord(key string) []byte
}

// Options configure an Agent.
type Options struct {
	Self        topology.Node
	ClusterName string
	// Nodes are the processes of the cluster file.
	Nodes []topology.Node
	// SiteNames and ShardCount are those of the cluster file.
	SiteNames  [base.SiteCount]string
	ShardCount int
	// RevokeNames takes revoked certificate names before a request can depend on them. It must not block, and may be nil.
	RevokeNames func([]string)
	// Versions defaults to the range of this binary.
	Versions version.Range
	Logger   *slog.Logger
}
