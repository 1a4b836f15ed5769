package promotion

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/proof"
)

// FenceOptions are the operator's confirmation. Each kind of evidence is optional.
type FenceOptions struct {
	ClusterName         string
	PrimaryStoppedAt    time.Time
	HighestAckedStateID base.StateID
	// ConfirmDataLoss is the cluster's name, to proceed although the secondary site lacks shards. DeadNodes need it too.
	ConfirmDataLoss string
	// DeadNodes becomes twinkvv1.Fence.DeadNodes. If it is empty, those of the previous fence stay.
	DeadNodes []string
}

// FencePrimary ends the current generation on every node that it reaches, and stores the confirmation on a
// quorum of the secondary site. It fences no node unless that quorum is reachable, holds every shard
// and agrees with the evidence. After a promotion that no site has rejoined yet, it returns that promotion's fence.
func FencePrimary(c *failover.Coordinator, options FenceOptions) (*twinkvv1.Fence, error) {
	probedAt := c.GetWallTime()
	view, err := c.ProbeCluster()
	if err != nil {
		return nil, err
	}
	if options.ClusterName != view.Name {
		return nil, fmt.Errorf("the confirmation names cluster %q, but the endpoints belong to %q",
			options.ClusterName, view.Name)
	}
	if err := c.DetectUnrecordedRejoin(view); err != nil {
		return nil, err
	}
	view.DeadNodes = options.DeadNodes
	if err := resolveFencedSite(c, view); err != nil {
		return nil, err
	}
	if view.IsAwaitingRejoin() {
		plan, err := c.ReadPromotedPlan(view)
		return plan.GetReport().GetFence(), err
	}
	participants := fenceParticipants{coordinator: c, view: view, nodes: view.ListSurvivors()}
	participants.storeObservation(probedAt)
	secondaries, primaries := view.ListSurvivors(), view.ListIntact(view.PrimarySite)
	if err := checkDeadNodes(view, secondaries, options); err != nil {
		return nil, err
	}
	if err := view.CheckQuorum(secondaries, nil); err != nil {
		return nil, err
	}
	if err := checkNoPromotion(view, secondaries, c.ConfirmNoPromotion); err != nil {
		return nil, err
	}
	participants.readLogs()
	if err := participants.checkPromotable(options.ConfirmDataLoss); err != nil {
		return nil, err
	}
	fence := makeFence(c, view, secondaries, participants.nodes, options)
	if err := checkPrimaries(fence, primaries); err != nil {
		return nil, err
	}
	notePrimaries(fence, view, primaries)
	if err := proof.CheckEvidence(view, fence, secondaries); err != nil {
		return nil, err
	}

	if err := participants.reserveRevision(fence.Revision); err != nil {
		return nil, err
	}
	if err := participants.checkPromotable(options.ConfirmDataLoss); err != nil {
		return nil, err
	}
	if err := claimPromotion(c, view, secondaries); err != nil {
		return nil, err
	}
	// A primary node that fails here counts as unreachable: the operator's confirmation covers it.
	primaries, _ = c.RunStep(view, primaries, &failoverpb.Request{Step: &failoverpb.Request_Fence{Fence: fence}})
	fence = makeFence(c, view, secondaries, participants.nodes, options)
	fence.Arbiter = fenceArbiter(c, view, secondaries)
	notePrimaries(fence, view, primaries)
	secondaries, err = c.RunStep(view, participants.nodes, &failoverpb.Request{Step: &failoverpb.Request_Fence{Fence: fence}})
	if err := view.CheckQuorum(secondaries, err); err != nil {
		return nil, err
	}
	if err := proof.CheckEvidence(view, fence, secondaries); err != nil {
		return nil, errors.Join(errors.New("the primary site is fenced, but promotion needs another fence with correct evidence"), err)
	}
	// The stored fence precedes the last step, so a promotion still waits for a node that has failed only that one.
	fence.SecondaryNodes, fence.MissingNodes = failover.ListNames(secondaries), view.ListMissing(view.GetSecondarySite(), secondaries)
	return fence, nil
}

// makeFence continues the earlier fences of secondaries, which answered the probe. participants executed every step since.
func makeFence(c *failover.Coordinator, view *failover.ClusterView, secondaries, participants []failover.NodeResponse, options FenceOptions) *twinkvv1.Fence {
	previous := findLatestFence(secondaries)
	fence := &twinkvv1.Fence{
		ClusterName: view.Name, Generation: uint32(view.Generation), FencedSite: view.SiteNames[view.PrimarySite],
		Revision: findNextRevision(secondaries), Operator: c.Operator, ConfirmedAt: timestamppb.New(c.GetWallTime()),
		HighestAckedStateId: uint64(options.HighestAckedStateID), PrimaryStateId: previous.GetPrimaryStateId(),
		SecondaryNodes: failover.ListNames(participants), MissingNodes: view.ListMissing(view.GetSecondarySite(), participants),
		DeadNodes: view.DeadNodes,
	}
	// A restart after a fence casts no doubt on the disks, and a repeated fence removes none.
	// Before cluster version 6 it costs the proof of those disks, which a rolling restart must keep.
	fence.SiteRestarted = (previous == nil || previous.SiteRestarted) && failover.MayHaveMovedSite(secondaries) &&
		(view.ClusterVersion >= version.V6 || failover.WasSiteStopped(secondaries))
	// A fenced node stays fenced, so the proof of an earlier run holds after the primary site is switched off.
	if previous.GetPrimaryComplete() {
		fence.PrimaryNodes, fence.PrimaryComplete = previous.PrimaryNodes, true
	}
	// A node stays expected once it has answered, so a repeated fence does not weaken the verdict unnoticed.
	for _, name := range previous.GetSecondaryNodes() {
		if !slices.Contains(fence.SecondaryNodes, name) {
			fence.SecondaryNodes = append(fence.SecondaryNodes, name)
		}
	}
	if !options.PrimaryStoppedAt.IsZero() {
		fence.PrimaryStoppedAt = timestamppb.New(options.PrimaryStoppedAt)
		proof.NoteClocks(view, fence, secondaries)
	}
	return fence
}

// checkPrimaries refuses a stop time while a node of the primary site still serves.
func checkPrimaries(fence *twinkvv1.Fence, primaries []failover.NodeResponse) error {
	index := slices.IndexFunc(primaries, func(node failover.NodeResponse) bool {
		return node.State.Admitted && !node.State.Fenced
	})
	if fence.PrimaryStoppedAt != nil && index >= 0 {
		return fmt.Errorf("%w: a primary stop time is given, but node %s of the primary site is serving",
			proof.ErrEvidenceRefused, primaries[index].Name)
	}
	return nil
}

func notePrimaries(fence *twinkvv1.Fence, view *failover.ClusterView, primaries []failover.NodeResponse) {
	if fence.PrimaryComplete {
		return
	}
	fence.PrimaryNodes, fence.PrimaryComplete = failover.ListNames(primaries), len(view.ListMissing(view.PrimarySite,
		primaries)) == 0
	for _, node := range primaries {
		fence.PrimaryStateId = max(fence.PrimaryStateId, node.State.ActiveStateId)
		if !node.State.DiskCurrent || !node.State.Fenced {
			fence.PrimaryComplete = false
		}
	}
}

func findNextRevision(nodes []failover.NodeResponse) (revision uint32) {
	for _, node := range nodes {
		revision = max(revision, node.State.Fence.GetRevision(), node.State.PrimaryObservation.GetFenceRevision())
	}
	return revision + 1
}

// reserveRevision stores revision on a majority before any node stores a fence with it. A later run thus has a higher
// revision, even if this one reaches only a node that the later one misses. A node that has reserved it for a concurrent run remains a participant.
func (f *fenceParticipants) reserveRevision(revision uint32) error {
	targets := slices.Clone(f.nodes)
	observation := &failoverpb.PrimaryObservation{Generation: uint32(f.view.Generation), FenceRevision: revision}
	f.runStep(&failoverpb.Request{Step: &failoverpb.Request_Observe{Observe: observation}})
	reserved := f.nodes
	f.nodes = slices.DeleteFunc(targets, func(node failover.NodeResponse) bool {
		return !failover.ContainsNode(reserved, node.ID) && !errors.Is(f.failures, failover.NodeError{Name: node.Name, Cause: failoverpb.ErrRevisionReserved})
	})
	return f.view.CheckQuorum(reserved, f.failures)
}

// findLatestFence returns the confirmation with the highest revision, or nil.
func findLatestFence(nodes []failover.NodeResponse) *twinkvv1.Fence {
	var latest *twinkvv1.Fence
	for _, node := range nodes {
		if node.State.Fence.GetRevision() > latest.GetRevision() {
			latest = node.State.Fence
		}
	}
	return latest
}

// fenceArbiter fences the arbiter that survivors rely on. It returns nil if there is none.
func fenceArbiter(c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse) *twinkvv1.ArbiterFence {
	guard := failover.FindNewestSet(survivors).GetGuard()
	if guard.GetArbiterAddress() == "" {
		return nil
	}
	// The reply of the enrolled ID is final: that ID records nothing more, and the primary site accepts no other.
	if earlier := findLatestFence(survivors).GetArbiter(); earlier.GetId() != 0 && earlier.Id == guard.ArbiterId {
		return earlier
	}
	result := &twinkvv1.ArbiterFence{Address: guard.ArbiterAddress}
	request := makeArbiterFence(view)
	switch state, err := c.CallArbiter(guard.ArbiterAddress, request); {
	case err != nil:
		result.Error = err.Error()
	case state.Generation != request.Generation:
		result.Error = fmt.Sprintf("it has generation=%d, expected %d", state.Generation, request.Generation)
	default:
		result.Id, result.StateId = state.Id, state.StateId
	}
	return result
}
