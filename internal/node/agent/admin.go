package agent

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	maxCallCount = 256
	// maxCallSize admits a PlaceShardsRequest or a ShardOffer whose logs have a million entries after their commit indexes.
	maxCallSize = 12 << 20
)

// adminCall is a request that waits for the controller leader.
type adminCall struct {
	request  proto.Message
	message  *controlpb.AdminRequest
	done     func(proto.Message, error)
	resendAt env.Instant
	// highestTerm is that of the latest leader that may run the request.
	highestTerm uint64
	// provisional is the first response to an operation that is applied but not complete, or nil.
	provisional *anypb.Any
	// deadline moves towards maxDeadline while the node hears from a leader.
	deadline, maxDeadline env.Instant
}

// SubmitAdmin forwards a request of the Admin service to the controller leader, and calls done once, on the
// node's thread, with the response or a gRPC status error. Without a leader, status and shard lists are
// answered from this node's last knowledge, and the history by any controller; all are then marked stale.
func (a *Agent) SubmitAdmin(actor string, request proto.Message, done func(proto.Message, error)) {
	a.SubmitCallerRequest(actor, "", request, done)
}

// SubmitCallerRequest is SubmitAdmin for a request that a controller must refuse if certificateName is revoked.
func (a *Agent) SubmitCallerRequest(actor, certificateName string, request proto.Message, done func(proto.Message, error)) {
	packed, err := anypb.New(request)
	switch {
	case err != nil:
		done(nil, status.Errorf(codes.InvalidArgument, "encode the request: %v", err))
		return
	case len(packed.Value) > maxCallSize:
		done(nil, status.Errorf(codes.InvalidArgument, "request size=%d exceeds %d bytes",
			len(packed.Value), maxCallSize))
		return
	case len(a.calls) >= maxCallCount:
		done(nil, status.Errorf(codes.ResourceExhausted, "%d operator requests are already waiting", len(a.calls)))
		return
	}
	now, timeout, maxDuration := a.environment.GetInstant(), timing.AdminOperationTimeout, timing.MaxAdminOperationTime
	switch request.(type) {
	case *twinkvv1.GetStatusRequest, *twinkvv1.ListShardsRequest:
		timeout = timing.AdminQueryTimeout
		if a.leader.node == 0 || now.Sub(a.leader.heardAt) > timing.ControllerAbsentAfter {
			timeout = 0
		}
		maxDuration = timeout
	}
	a.callSerial++
	a.calls = append(a.calls, &adminCall{
		request: request, done: done, deadline: now.Add(timeout), maxDeadline: now.Add(maxDuration),
		message: &controlpb.AdminRequest{Id: a.callSerial, Actor: actor, CertificateName: certificateName, Request: packed},
	})
}

func (a *Agent) resendCalls() {
	for _, call := range a.calls {
		call.resendAt = 0
	}
}

func (a *Agent) advanceCalls(now env.Instant) env.Instant {
	next := env.Never
	var expired []*adminCall
	a.calls = slices.DeleteFunc(a.calls, func(call *adminCall) bool {
		call.deadline = min(max(call.deadline, a.leader.heardAt.Add(timing.AdminOperationTimeout)), call.maxDeadline)
		if now >= call.deadline {
			expired = append(expired, call)
			return true
		}
		if now >= call.resendAt {
			call.resendAt = now.Add(timing.AdminResendInterval)
			call.message.AllowStale = now.Sub(a.leader.heardAt) > timing.ControllerAbsentAfter
			call.message.Term, call.highestTerm = new(a.leader.term), max(call.highestTerm, a.leader.term)
			a.sendCall(now, call)
		}
		next = min(next, call.resendAt, call.deadline)
		return false
	})
	for _, call := range expired {
		call.done(a.answerLocally(call.request))
	}
	return next
}

// sendCall keeps a recovery of the controllers from the secondary site, which would query every node in vain.
func (a *Agent) sendCall(now env.Instant, call *adminCall) {
	envelope := &controlpb.Envelope{AdminRequest: call.message}
	if _, isRecovery := call.request.(*twinkvv1.RecoverControllersRequest); !isRecovery || a.hasLeader(now) || a.topology == nil {
		a.sendEnvelope(now, envelope)
		return
	}
	for _, node := range a.listControllers() {
		if node.Site == a.topology.PrimarySite {
			a.sendTo(node.ID, envelope)
		}
	}
}

func (a *Agent) receiveAdminResponse(message *controlpb.AdminResponse, isSenderFenced bool) {
	index := slices.IndexFunc(a.calls, func(call *adminCall) bool { return call.message.Id == message.Id })
	if index < 0 {
		return
	}
	call := a.calls[index]
	if message.Provisional {
		call.provisional = cmp.Or(call.provisional, message.Response)
		return
	}
	if message.Code != 0 && message.Term != 0 && message.Term < call.highestTerm {
		return // The refusal does not bind the later leader.
	}
	a.calls = slices.Delete(a.calls, index, index+1)
	if message.Code != 0 {
		call.done(nil, message.DecodeError())
		return
	}
	response, err := cmp.Or(call.provisional, message.Response).UnmarshalNew()
	if err != nil {
		err = status.Errorf(codes.Internal, "decode the controller's response: %v", err)
	} else if isSenderFenced {
		controlpb.MarkStale(response)
	}
	call.done(response, err)
}

func (a *Agent) answerLocally(request proto.Message) (proto.Message, error) {
	switch request.(type) {
	case *twinkvv1.GetStatusRequest:
		if a.topology != nil {
			return a.GetLocalStatus(), nil
		}
		return nil, status.Errorf(codes.Unavailable,
			"no controller leader answers, and node %s has never been admitted", a.options.Self.Name)
	case *twinkvv1.ListShardsRequest:
		return &twinkvv1.ListShardsResponse{Stale: true}, nil
	case *twinkvv1.RecoverControllersRequest:
		return nil, status.Error(codes.Unavailable, "no controller has started a group; start a majority of the primary site's "+
			"controllers, the lost ones with empty data directories, and repeat the command")
	default:
		return nil, status.Error(codes.Unavailable,
			"no controller leader answered; an action is safe to repeat")
	}
}

// GetTopology returns the last known topology, or nil. Its Layouts are absent after a restart.
func (a *Agent) GetTopology() *topology.Topology { return a.topology }

// GetLocalStatus returns the node's last knowledge, marked stale. GetTopology must not be nil.
func (a *Agent) GetLocalStatus() *twinkvv1.Status {
	result := &twinkvv1.Status{ObservedAt: a.lastStatus.GetObservedAt()}
	identity, current := a.host.GetIdentity(), a.topology
	result.ClusterName, result.Fenced, result.Source = a.options.ClusterName, identity.Fenced, a.options.Self.Name
	result.Generation, result.ShardCount, result.Settings = uint32(current.Generation), uint32(a.shardCount), controlpb.EncodeSettings(a.settings)
	result.PrimarySite, result.SecondarySite = current.SiteNames[current.PrimarySite], current.SiteNames[current.PrimarySite.GetOther()]
	result.Mode, result.ClusterVersion = identity.StateID.GetMode().String(), uint32(current.ClusterVersion)
	result.SwitchoverRunning = len(a.record.Set.GetNodes()) > 0 && a.IsOtherSitePromotable() && a.record.Generation == result.Generation
	if a.lastStatus.GetGeneration() == result.Generation {
		result.Promotion = a.lastStatus.GetPromotion()
	}
	report := a.host.CollectReport()
	peers := report.Peers
	if identity.Fenced { // A fenced node exchanges no heartbeats, so silence says nothing about a peer.
		peers = nil
	}
	for index := range current.Nodes {
		node := &current.Nodes[index]
		described := controlpb.DescribeNode(current, node)
		if peerIndex := slices.IndexFunc(peers,
			func(peer PeerReport) bool { return peer.Node == node.ID }); peerIndex >= 0 {
			described.Health = controlpb.HealthDown
			if peers[peerIndex].Live {
				described.Health = controlpb.HealthUp
			}
		}
		if node.ID == identity.Node {
			described.Health = controlpb.HealthUp
			if a.admittedGeneration == 0 {
				described.Health = controlpb.HealthJoining
			}
			described.Alarms = a.encodeAlarms()
		}
		result.Nodes = append(result.Nodes, described)
	}
	controlpb.RedactStatus(result)
	if a.options.Self.Site != current.PrimarySite && !identity.Fenced {
		// The site held the floor completely when it was proposed, and no later change in the primary site alters that.
		controlpb.SetSecondarySnapshot(result, report.StoredFloor, a.environment.GetWallTime())
	}
	return result
}

// IsClusterServing reports whether a controller leader answers, and last said that a shard is serving.
func (a *Agent) IsClusterServing() bool {
	return a.hasLeader(a.environment.GetInstant()) && a.lastStatus.GetServingShardCount() > 0
}
