package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// DefaultProbeTimeout is the default of Coordinator.ProbeTimeout.
const DefaultProbeTimeout = timing.PromotionProbeTimeout

var (
	// ErrUnreachable reports that no storage node with a data directory answered.
	ErrUnreachable = errors.New("no storage node of the cluster answered")
	// ErrForbidden is a Caller's error for a node that refuses the operator's certificate.
	ErrForbidden = errors.New("permission denied")
	// ErrAddressRefused is a Caller's error for a node that it may not dial. That node does not count as absent.
	ErrAddressRefused = errors.New("cannot dial a node of the cluster")
	// ErrNoMajority reports that too few nodes of the secondary site took part in a step.
	ErrNoMajority = errors.New("no majority of the secondary site's storage nodes")
)

// Caller reaches storage nodes.
type Caller interface {
	// CallNodes sends request to all nodes concurrently, and returns their replies in the same order.
	CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply
}

// Coordinator runs the operator's procedures. It keeps no state between them.
type Coordinator struct {
	Caller Caller
	// CallArbiter sends request to the arbiter at address, and waits for a bounded time.
	CallArbiter func(address string, request *arbiterpb.Request) (*arbiterpb.State, error)
	// IsNodeStopped reports whether it is certain that no process of node runs. A refused connection does not show that.
	IsNodeStopped func(node topology.Node) bool
	// IsAddressExclusive reports whether it is certain that the process which answers at the address of node is its only one.
	// Behind a partition, another machine can have the same address.
	IsAddressExclusive func(node topology.Node) bool
	// Seeds are storage nodes to start from. They need only the fields that Caller uses.
	Seeds []topology.Node
	// Operator is the name for the report and the audit log.
	Operator    string
	GetWallTime func() time.Time
	// Sleep returns after duration on a monotonic clock, or fails if the procedure is canceled.
	Sleep func(duration time.Duration) error
	// ConfirmNoPromotion is the cluster's name, to state that the site to be fenced has not been promoted.
	ConfirmNoPromotion string
	// ProbeTimeout is the silence after which a node counts as absent.
	ProbeTimeout time.Duration
	// CheckClusterVersion, unless it is nil, can refuse a procedure after its first probe.
	CheckClusterVersion func(version.Version) error
	// RunConcurrently, unless it is nil, runs tasks that each use Caller, and returns after the last.
	RunConcurrently func(tasks []func())
}

// ProbeCluster reads the states of the seeds, then of the other nodes that they know.
func (c *Coordinator) ProbeCluster() (*ClusterView, error) {
	view, probed := newClusterView(), slices.Clone(c.Seeds)
	var lastError error
	probes := prober{coordinator: c}
	for targets := c.Seeds; len(targets) > 0; probed = append(probed, targets...) {
		isSeedRound := view.Topology == nil
		for _, reply := range probes.probeNodes(targets, isSeedRound) {
			if errors.Is(reply.Err, ErrAddressRefused) || errors.Is(reply.Err, ErrForbidden) && isSeedRound {
				return nil, reply.Err
			}
			lastError = cmp.Or(reply.Err, lastError)
			if state := reply.Response.GetState(); state != nil && state.ClusterId == 0 {
				view.EmptyNodeNames = append(view.EmptyNodeNames, state.Name)
			}
			if err := view.addState(reply.Response.GetState(), reply.sentAt); err != nil && isSeedRound {
				return nil, err
			}
		}
		if view.Topology == nil {
			break
		}
		targets = view.listUnprobedNodes(probed)
	}
	if view.Topology == nil && len(view.EmptyNodeNames) > 0 {
		return nil, errors.Join(fmt.Errorf("%w with its data (endpoint count=%d): the data directories of %s are empty",
			ErrUnreachable, len(c.Seeds), strings.Join(view.EmptyNodeNames, ", ")), lastError)
	}
	if view.Topology == nil {
		return nil, errors.Join(fmt.Errorf("%w (endpoint count=%d)", ErrUnreachable, len(c.Seeds)), lastError)
	}
	if c.CheckClusterVersion != nil {
		if err := c.CheckClusterVersion(view.ClusterVersion); err != nil {
			return nil, err
		}
	}
	c.separateRolledBackNodes(view)
	return view, nil
}

// RunStep sends one step to targets. It returns those that executed it, and the errors of the others.
func (c *Coordinator) RunStep(
	view *ClusterView, targets []NodeResponse, request *failoverpb.Request,
) ([]NodeResponse, error) {
	request.ClusterId, request.Generation = uint64(view.ClusterID), cmp.Or(request.Generation, uint32(view.Generation))
	nodes := make([]topology.Node, len(targets))
	for i := range targets {
		nodes[i] = targets[i].Node
	}
	var succeeded []NodeResponse
	var failures []error
	for i, reply := range c.callInParts(nodes, request) {
		answered := NodeResponse{nodes[i], reply.Response.GetState(), reply.Response.GetLogs(),
			reply.Response.GetProposal(), reply.Response.GetSurvey(), reply.Response.GetChanges(),
			reply.Response.GetReapplied(), reply.Response.GetRemovedWrites(), reply.Response.GetLogStarts(), reply.Response.GetLayouts(),
			reply.Response.GetUnerased(), reply.Response.GetCommittedRecord()}
		if reply.Err == nil && answered.GetStore() != targets[i].GetStore() {
			reply.Err = fmt.Errorf("store=%s answered, expected %s", answered.GetStore(), targets[i].GetStore())
		}
		if reply.Err != nil {
			failures = append(failures, NodeError{Name: nodes[i].Name, Cause: reply.Err})
		} else {
			succeeded = append(succeeded, answered)
		}
	}
	return succeeded, errors.Join(failures...)
}

// ReadLogs returns the responses of nodes, which must all answer, and the ranked logs of each shard on them.
func (c *Coordinator) ReadLogs(view *ClusterView, nodes []NodeResponse) ([]NodeResponse, [][]lineage.ReplicaLog, error) {
	nodes, err := c.RunStep(view, nodes,
		&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	if err != nil {
		return nil, nil, err
	}
	logsByShard, err := GroupLogs(nodes, view.ShardCount)
	return nodes, logsByShard, err
}

// GroupLogs returns the ranked logs of each shard.
func GroupLogs(nodes []NodeResponse, shardCount int) ([][]lineage.ReplicaLog, error) {
	logsByShard := make([][]lineage.ReplicaLog, shardCount)
	for _, node := range nodes {
		logs, err := lineage.DecodeLogs(node.Logs, shardCount)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
		for _, log := range logs {
			logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
		}
	}
	for shard, logs := range logsByShard {
		logsByShard[shard] = lineage.RankLogs(logs)
	}
	return logsByShard, nil
}

// ErrSurvivorLost reports a node that stopped answering during a read of its history, in a promotion or after it.
var ErrSurvivorLost = errors.New("read the history of the replicas")

// RunRead is RunStep for a step that changes nothing and that every survivor must answer.
func (c *Coordinator) RunRead(view *ClusterView, survivors []NodeResponse, request *failoverpb.Request) ([]NodeResponse, error) {
	nodes, err := c.RunStep(view, survivors, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSurvivorLost, err)
	}
	return nodes, nil
}
