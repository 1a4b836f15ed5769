package participant

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

const (
	participantKey = "recovery/participant"
	proposalKey    = "recovery/proposal"
	// maxQueuedRequestCount bounds the requests that wait for an earlier one.
	maxQueuedRequestCount = 8
)

// Host is the storage node that a Participant belongs to. Records become durable in the order of the calls.
type Host interface {
	// DescribeNode returns the fields of the node's state that the Participant does not own.
	DescribeNode() *failoverpb.NodeState
	// IsRolledBack reports whether witness names this store and has seen a write that it lacks.
	IsRolledBack(witness base.Witness) bool
	SaveRecord(key string, value []byte, done func())
	LoadRecord(key string) []byte
	// RaiseVersion sets the lowest version of the node's later log batches and frames.
	RaiseVersion(next version.Version)
	// Fence stops the node's part in its generation at once. It calls done when that and all logs are
	// durable, and no log can change any more.
	Fence(done func())
	ListLogs() []lineage.ReplicaLog
	ListRemovedShards() []base.ShardID
	// DescribeUnerasedReplicas returns nil if this process has created the disk.
	DescribeUnerasedReplicas() *failoverpb.UnerasedReplicas
	FindHighestEpoch() base.Epoch
	// ReadLogStarts describes each log-only replica.
	ReadLogStarts(done func([]*failoverpb.LogStart))
	// SurveyEpochs and ReadChanges describe the replicas as if their whole logs were applied.
	SurveyEpochs(request *failoverpb.Survey, done func(*failoverpb.SurveyResult))
	ReadChanges(request *failoverpb.ReadChanges, done func([]*failoverpb.ChangePage, error))
	ReadRemovedWrites(request *failoverpb.ReadRemovedWrites, done func(*failoverpb.RemovedWrites, error))
	// StartGeneration forces the chosen replicas, removes the replicas that are not voters of their choice,
	// and then durably enters the promotion's generation and serves. It can be repeated after a crash.
	StartGeneration(promotion *agent.Promotion, choices []*lineage.Choice, done func(error))
	// ForceShards forces the chosen replicas, and calls done when that is durable.
	ForceShards(choices []*lineage.Choice, done func(error))
	// ProvideSecondVoters calls done with the durable logs of those of voters that the node can host. It hosts none while its disk is
	// stalled or low on space, or while it shuts down.
	ProvideSecondVoters(voters []lineage.SecondVoter, done func([]lineage.ReplicaLog))
	// ReapplyCommands proposes the commands in order. After a refusal it proposes no more of that shard.
	ReapplyCommands(commands []*failoverpb.ShardCommand, done func(*failoverpb.ReapplyResult))
	// BeginImport starts to replace the node's replica of a shard, if it has one.
	BeginImport(shard lineage.ImportedShard) ShardInstaller
}

// Participant executes a Coordinator's requests on the node's thread, one at a time. It is the acceptor
// of the plan's Paxos instance, and answers only after what it promises is durable.
type Participant struct {
	host Host
	// record has the fence, the promised ballot and the evidence. It may be ahead of its durable copy during a step.
	record *failoverpb.ParticipantRecord
	// proposal is the accepted or activated plan with the highest ballot. It is empty, not nil, if there is none.
	proposal *failoverpb.Proposal
	// promotion is the node's copy of the report and its amendments.
	promotion recordReplica
	// installers has the imports that lack their last chunk.
	installers map[base.ShardID]ShardInstaller
	layouts    layoutRecorder
	// staged has the parts of an incomplete request, or is nil.
	staged *failoverpb.RequestPart
	// queue starts with the running request.
	queue []queuedRequest
}

type queuedRequest struct {
	request *failoverpb.Request
	done    func(failoverpb.Reply)
}

// New loads the Participant of host.
func New(host Host) (*Participant, error) {
	p := &Participant{host: host, record: &failoverpb.ParticipantRecord{}, proposal: &failoverpb.Proposal{}}
	p.installers = map[base.ShardID]ShardInstaller{}
	err := errors.Join(proto.Unmarshal(host.LoadRecord(participantKey), p.record),
		proto.Unmarshal(host.LoadRecord(proposalKey), p.proposal))
	if err != nil {
		return nil, fmt.Errorf("decode the recovery records: %w", err)
	}
	return p, nil
}

// FindPromotion returns the promotion that started generation, or nil if the node took no part in it.
func (p *Participant) FindPromotion(generation base.Generation) (*agent.Promotion, error) {
	if generation == 0 || p.proposal.Generation != uint32(generation) {
		return nil, nil
	}
	plan, err := p.proposal.UnpackPlan()
	if err != nil {
		return nil, err
	}
	return decodePromotion(plan, p.proposal)
}

// decodePromotion takes the plan of stored.
func decodePromotion(plan *failoverpb.Plan, stored *failoverpb.Proposal) (*agent.Promotion, error) {
	cluster, err := failoverpb.DecodeTopology(plan.Membership)
	if err != nil {
		return nil, fmt.Errorf("decode the plan's topology: %w", err)
	}
	report := plan.GetReport()
	if len(cluster.Layouts) != plan.GetShardCount() || base.StateID(report.GetStateId()).GetMode() != base.ModeAsync {
		return nil, fmt.Errorf("invalid plan: layout count=%d, shard count=%d, state ID=%d",
			len(cluster.Layouts), plan.GetShardCount(), report.GetStateId())
	}
	choices, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return nil, fmt.Errorf("decode the plan's choices: %w", err)
	}
	headline := fmt.Sprintf("%s fenced site %s and %s promoted site %s",
		attributeOperator(report.Fence.GetOperator(), stored.GetFenceCertificate()), report.Fence.GetFencedSite(),
		attributeOperator(report.Operator, stored.GetCertificate()), report.PromotedSite)
	return &agent.Promotion{
		FormerLayouts: listFormerLayouts(choices, cluster.PrimarySite.GetOther()),
		Topology:      cluster, Settings: controlpb.DecodeSettings(plan.Membership.Settings),
		StateID: base.StateID(report.StateId), Time: report.PlannedAt.AsTime(),
		Headline: headline, Summary: fmt.Sprintf("%s: %s. %s %s", headline, report.Verdict, report.Summary, report.Evidence),
	}, nil
}

// NoteAdmission records the state in which the store joined the cluster. The host calls it before the
// admission becomes durable.
func (p *Participant) NoteAdmission(admission agent.Admission) {
	if p.record.AdmissionStateId != nil {
		return
	}
	p.record.AdmissionStateId = proto.Uint64(0)
	if !admission.Bootstrap {
		*p.record.AdmissionStateId = uint64(admission.StateID)
	}
	p.saveRecord(nil)
}

func (p *Participant) saveRecord(done func()) {
	p.host.SaveRecord(participantKey, controlpb.Marshal(p.record), done)
}

// SubmitRequest calls done exactly once, unless the node stops.
func (p *Participant) SubmitRequest(request *failoverpb.Request, done func(failoverpb.Reply)) {
	switch {
	case request.Step == nil:
		// With the zero witness, the host reports a rollback that it has found by itself.
		isRolledBack := p.host.IsRolledBack(base.Witness{}) ||
			slices.ContainsFunc(request.Witnesses, func(witness *controlpb.Witness) bool {
				return p.host.IsRolledBack(controlpb.DecodeWitness(witness))
			})
		done(failoverpb.Reply{Response: &failoverpb.Response{State: p.describeNode(), RolledBack: isRolledBack}})
	case len(p.queue) > maxQueuedRequestCount:
		done(failoverpb.Reply{Err: fmt.Errorf("%d earlier recovery requests wait for the disk", len(p.queue))})
	default:
		p.queue = append(p.queue, queuedRequest{request, done})
		if len(p.queue) == 1 {
			p.executeNext()
		}
	}
}

func (p *Participant) executeNext() {
	next, response := p.queue[0], &failoverpb.Response{}
	p.executeStep(next.request, response, func(err error) {
		reply := failoverpb.Reply{Err: err}
		if err == nil {
			response.State, reply.Response = p.describeNode(), response
			if next.request.GetRead() != nil {
				response.State.Epoch = uint64(p.host.FindHighestEpoch())
			}
			// The record has the log of every imported shard, and the versions of every affected one.
			if next.request.GetImport() != nil || next.request.GetReadRemovedWrites() != nil {
				response.State.Promotion = nil
			}
		}
		next.done(reply)
		p.queue = slices.Delete(p.queue, 0, 1)
		if len(p.queue) > 0 {
			p.executeNext()
		}
	})
}

func (p *Participant) describeNode() *failoverpb.NodeState {
	state := p.host.DescribeNode()
	state.AdmissionStateId, state.PromisedBallot = p.record.GetAdmissionStateId(), p.record.PromisedBallot
	state.Promoted = state.Generation != 0 && p.proposal.Generation == state.Generation
	state.ObservedGeneration, state.AcceptedGeneration = p.record.ObservedGeneration, p.proposal.Generation
	state.Rejoined = state.Generation != 0 && p.record.RejoinedGeneration == state.Generation
	// A fenced node acknowledges nothing more, so a disk that was current at the fence stays so after a restart.
	if state.Generation != 0 && p.record.CurrentDiskGeneration == state.Generation {
		state.DiskCurrent = true
	}
	state.ClientStateId = uint64(p.selectClientStateID(state))
	state.Promotion = p.findRecord(base.Generation(state.Generation))
	if p.record.PrimaryObservation.GetGeneration() == state.Generation {
		state.PrimaryObservation = p.record.PrimaryObservation
	}
	if p.record.Fence.GetGeneration() == state.Generation {
		state.Fence = p.record.Fence
	}
	return state
}

func checkRecipient(state *failoverpb.NodeState, request *failoverpb.Request) error {
	if state.ClusterId == 0 || state.ClusterId != request.ClusterId || state.Generation != request.Generation {
		return fmt.Errorf("the node has cluster ID=%x and generation=%d, expected %x and %d",
			state.ClusterId, state.Generation, request.ClusterId, request.Generation)
	}
	return nil
}

func (p *Participant) executeStep(request *failoverpb.Request, response *failoverpb.Response, done func(error)) {
	if part := request.GetPart(); part != nil {
		p.receivePart(part, response, done)
		return
	}
	state := p.describeNode()
	if state.ClusterId == request.ClusterId && state.Promoted &&
		request.GetActivate().GetGeneration() == p.proposal.Generation {
		done(nil)
		return
	}
	if err := cmp.Or(checkRecipient(state, request), checkStepVersion(state, request)); err != nil {
		done(err)
		return
	}
	switch step := request.Step.(type) {
	case *failoverpb.Request_Fence:
		p.storeFence(state, step.Fence, done)
	case *failoverpb.Request_Prepare:
		p.prepareBallot(state, step.Prepare, response, done)
	case *failoverpb.Request_Accept:
		p.acceptProposal(state, step.Accept, done)
	case *failoverpb.Request_Activate:
		p.activateProposal(state, step.Activate, done)
	case *failoverpb.Request_Read:
		p.readNode(step.Read, response, done)
	case *failoverpb.Request_Survey:
		p.host.SurveyEpochs(step.Survey, func(result *failoverpb.SurveyResult) {
			response.Survey = result
			done(nil)
		})
	case *failoverpb.Request_ReadChanges:
		p.host.ReadChanges(step.ReadChanges, func(pages []*failoverpb.ChangePage, err error) {
			response.Changes = pages
			done(err)
		})
	case *failoverpb.Request_ReadRemovedWrites:
		p.host.ReadRemovedWrites(step.ReadRemovedWrites, func(result *failoverpb.RemovedWrites, err error) {
			response.RemovedWrites = result
			done(err)
		})
	case *failoverpb.Request_Reapply:
		p.reapplyCommands(state, step.Reapply.GetCommands(), response, done)
	case *failoverpb.Request_Force:
		p.forceShards(state, step.Force, done)
	case *failoverpb.Request_SecondVoters:
		p.provideSecondVoters(state, step.SecondVoters, response, done)
	case *failoverpb.Request_Import:
		p.importChunk(state, step.Import, done)
	case *failoverpb.Request_Amend:
		p.storeRecord(state, step.Amend, done)
	case *failoverpb.Request_Observe:
		p.mergeObservation(state, step.Observe, done)
	}
}

func (p *Participant) readNode(read *failoverpb.Read, response *failoverpb.Response, done func(error)) {
	p.fillResponse(read, response)
	if !read.GetLogStarts() {
		done(nil)
		return
	}
	p.host.ReadLogStarts(func(starts []*failoverpb.LogStart) {
		response.LogStarts = starts
		done(nil)
	})
}

func (p *Participant) fillResponse(read *failoverpb.Read, response *failoverpb.Response) {
	if read.GetLogs() {
		response.Logs, response.Layouts = lineage.EncodeLogs(p.host.ListLogs()...), p.describeLayouts()
		response.RemovedShards = controlpb.ConvertIDs[uint32](p.host.ListRemovedShards())
		response.Unerased = p.host.DescribeUnerasedReplicas()
	}
	if read.GetProposal() {
		response.Proposal = p.proposal
	}
}

func (p *Participant) storeFence(state *failoverpb.NodeState, fence *twinkvv1.Fence, done func(error)) {
	if fence.GetClusterName() != state.ClusterName || fence.GetGeneration() != state.Generation {
		done(fmt.Errorf("the fence names cluster %q and generation=%d, expected %q and %d",
			fence.GetClusterName(), fence.GetGeneration(), state.ClusterName, state.Generation))
		return
	}
	if state.Fence == nil || fence.Revision > state.Fence.Revision {
		p.record.Fence, p.record.FenceCertificate = fence, p.getCallerCertificate()
	}
	// The record follows the host's own, so a node that has a confirmation is always fenced.
	p.host.Fence(func() {
		if state.DiskCurrent {
			p.record.CurrentDiskGeneration = state.Generation
		}
		p.saveRecord(func() { done(nil) })
	})
}

func (p *Participant) prepareBallot(
	state *failoverpb.NodeState, prepare *failoverpb.Prepare, response *failoverpb.Response, done func(error),
) {
	// Each ballot is promised once, so two coordinators never both get a majority for it.
	if prepare.GetBallot() <= p.record.PromisedBallot {
		done(fmt.Errorf("ballot=%d is not above the promised ballot=%d: %w",
			prepare.GetBallot(), p.record.PromisedBallot, failoverpb.ErrBallotTaken))
		return
	}
	p.record.PromisedBallot = prepare.Ballot
	p.storeFence(state, prepare.Fence, func(err error) {
		p.fillResponse(&failoverpb.Read{Logs: true, Proposal: true}, response)
		done(err)
	})
}

func checkProposal(state *failoverpb.NodeState, proposal *failoverpb.Proposal) error {
	if state.Fence == nil || !state.Fenced || proposal.GetGeneration() != state.Generation+1 {
		return fmt.Errorf("the plan for generation=%d needs a fence against the previous one; the node has generation=%d and fenced=%t",
			proposal.GetGeneration(), state.Generation, state.Fenced)
	}
	return nil
}

func (p *Participant) acceptProposal(state *failoverpb.NodeState, proposal *failoverpb.Proposal, done func(error)) {
	if err := checkProposal(state, proposal); err != nil {
		done(err)
	} else if proposal.Ballot != p.record.PromisedBallot {
		done(fmt.Errorf("ballot=%d is not the promised ballot=%d: another promotion is running",
			proposal.Ballot, p.record.PromisedBallot))
	} else {
		p.host.RaiseVersion(version.Latest) // No earlier binary may open the plan.
		proposal = p.addCertificates(proposal)
		p.proposal = proposal
		p.host.SaveRecord(proposalKey, controlpb.Marshal(proposal), func() { done(nil) })
	}
}

func (p *Participant) activateProposal(state *failoverpb.NodeState, proposal *failoverpb.Proposal, done func(error)) {
	plan, err := proposal.UnpackPlan()
	if err := errors.Join(checkProposal(state, proposal), err); err != nil {
		done(err)
		return
	}
	if !slices.Contains(plan.Stores, state.Store) {
		done(fmt.Errorf("store=%s is not part of the plan", base.StoreID(state.Store)))
		return
	}
	proposal = p.addCertificates(proposal)
	promotion, promotionError := decodePromotion(plan, proposal)
	choices, choicesError := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err := errors.Join(promotionError, choicesError); err != nil {
		done(err)
		return
	}
	p.raiseToPlanVersion(plan)
	// Every ballot from the chosen one onward has the same plan.
	if p.proposal.Generation != proposal.GetGeneration() || p.proposal.Ballot < proposal.Ballot {
		p.proposal = proposal
		p.host.SaveRecord(proposalKey, controlpb.Marshal(proposal), nil)
	}
	invariants.Assert(state.Fenced, "I8: a generation starts on a node that still takes part in the previous one")
	p.host.StartGeneration(promotion, choices, done)
}

// listFormerLayouts returns layouts whose secondary slots name the members of fencedSite with data, voters first.
func listFormerLayouts(choices []*lineage.Choice, fencedSite base.SiteID) []topology.Layout {
	layouts := make([]topology.Layout, len(choices))
	for shard, choice := range choices {
		if choice == nil {
			continue
		}
		var voters, learners []base.NodeID
		for _, member := range choice.Log.ComputeLatest().Config.Members {
			switch {
			case member.Site != fencedSite || member.LogOnly:
			case member.Voter:
				voters = append(voters, member.ID.GetNode())
			default:
				learners = append(learners, member.ID.GetNode())
			}
		}
		copy(layouts[shard][topology.SlotSecondaryVoter:], append(voters, learners...))
	}
	return layouts
}
