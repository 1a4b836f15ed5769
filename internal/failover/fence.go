package failover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// FenceOptions are the operator's confirmation. Each kind of evidence is optional.
type FenceOptions struct {
	ClusterName         string
	PrimaryStoppedAt    time.Time
	HighestAckedStateID base.StateID
	// ConfirmDataLoss is the cluster's name, to proceed although the secondary site lacks shards.
	ConfirmDataLoss string
}

// FencePrimary ends the current generation on every node that it reaches, and stores the confirmation on a
// majority of the secondary site. It fences no node unless that majority is reachable, holds every shard
// and agrees with the evidence. After a promotion that no site has rejoined yet, it returns that promotion's fence.
func (c *Coordinator) FencePrimary(options FenceOptions) (*twinkvv1.Fence, error) {
	probedAt := c.GetWallTime()
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	if options.ClusterName != view.name {
		return nil, fmt.Errorf("the confirmation names cluster %q, but the endpoints belong to %q",
			options.ClusterName, view.name)
	}
	if err := c.detectUnrecordedRejoin(view); err != nil {
		return nil, err
	}
	if err := c.resolveFencedSite(view); err != nil {
		return nil, err
	}
	if view.isAwaitingRejoin() {
		plan, err := c.readPlan(view)
		return plan.GetReport().GetFence(), err
	}
	participants := fenceParticipants{coordinator: c, view: view, nodes: view.listSurvivors()}
	participants.storeObservation(probedAt)
	secondaries, primaries := view.listSurvivors(), view.listIntact(view.PrimarySite)
	if err := view.checkMajority(secondaries, nil); err != nil {
		return nil, err
	}
	if err := view.checkNoPromotion(secondaries, c.ConfirmNoPromotion); err != nil {
		return nil, err
	}
	participants.readLogs()
	if err := participants.checkPromotable(options.ConfirmDataLoss); err != nil {
		return nil, err
	}
	fence := c.makeFence(view, secondaries, participants.nodes, options)
	if err := checkPrimaries(fence, primaries); err != nil {
		return nil, err
	}
	notePrimaries(fence, view, primaries)
	if _, err := view.collectEvidence(fence, secondaries).computeBounds(); err != nil {
		return nil, err
	}

	if err := participants.reserveRevision(fence.Revision); err != nil {
		return nil, err
	}
	if err := participants.checkPromotable(options.ConfirmDataLoss); err != nil {
		return nil, err
	}
	// A primary node that fails here counts as unreachable: the operator's confirmation covers it.
	primaries, _ = c.runStep(view, primaries, &failoverpb.Request{Step: &failoverpb.Request_Fence{Fence: fence}})
	fence = c.makeFence(view, secondaries, participants.nodes, options)
	fence.Arbiter = c.fenceArbiter(view, secondaries)
	notePrimaries(fence, view, primaries)
	secondaries, err = c.runStep(view, participants.nodes, &failoverpb.Request{Step: &failoverpb.Request_Fence{Fence: fence}})
	if err := view.checkMajority(secondaries, err); err != nil {
		return nil, err
	}
	if _, err := view.collectEvidence(fence, secondaries).computeBounds(); err != nil {
		return nil, errors.Join(errors.New("the primary site is fenced, but promotion needs another fence with correct evidence"), err)
	}
	// The stored fence precedes the last step, so a promotion still waits for a node that has failed only that one.
	fence.SecondaryNodes, fence.MissingNodes = listNames(secondaries), view.listMissing(view.getSecondarySite(), secondaries)
	return fence, nil
}

// makeFence continues the earlier fences of secondaries, which answered the probe. participants executed every step since.
func (c *Coordinator) makeFence(view *clusterView, secondaries, participants []nodeResponse, options FenceOptions) *twinkvv1.Fence {
	previous := findLatestFence(secondaries)
	fence := &twinkvv1.Fence{
		ClusterName: view.name, Generation: uint32(view.Generation), FencedSite: view.SiteNames[view.PrimarySite],
		Revision: findNextRevision(secondaries), Operator: c.Operator, ConfirmedAt: timestamppb.New(c.GetWallTime()),
		HighestAckedStateId: uint64(options.HighestAckedStateID), PrimaryStateId: previous.GetPrimaryStateId(),
		SecondaryNodes: listNames(participants), MissingNodes: view.listMissing(view.getSecondarySite(), participants),
	}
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
		view.noteClocks(fence, secondaries)
	}
	return fence
}

// checkPrimaries refuses a stop time while a node of the primary site still serves.
func checkPrimaries(fence *twinkvv1.Fence, primaries []nodeResponse) error {
	index := slices.IndexFunc(primaries, func(node nodeResponse) bool {
		return node.State.Admitted && !node.State.Fenced
	})
	if fence.PrimaryStoppedAt != nil && index >= 0 {
		return fmt.Errorf("%w: a primary stop time is given, but node %s of the primary site is serving",
			ErrEvidenceRefused, primaries[index].Name)
	}
	return nil
}

func notePrimaries(fence *twinkvv1.Fence, view *clusterView, primaries []nodeResponse) {
	if fence.PrimaryComplete {
		return
	}
	fence.PrimaryNodes, fence.PrimaryComplete = listNames(primaries), len(view.listMissing(view.PrimarySite,
		primaries)) == 0
	for _, node := range primaries {
		fence.PrimaryStateId = max(fence.PrimaryStateId, node.State.ActiveStateId)
		if !node.State.DiskCurrent || !node.State.Fenced {
			fence.PrimaryComplete = false
		}
	}
}

func findNextRevision(nodes []nodeResponse) (revision uint32) {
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
	f.nodes = slices.DeleteFunc(targets, func(node nodeResponse) bool {
		return !containsNode(reserved, node.ID) && !errors.Is(f.failures, nodeError{name: node.Name, cause: ErrRevisionReserved})
	})
	return f.view.checkMajority(reserved, f.failures)
}

// findLatestFence returns the confirmation with the highest revision, or nil.
func findLatestFence(nodes []nodeResponse) *twinkvv1.Fence {
	var latest *twinkvv1.Fence
	for _, node := range nodes {
		if node.State.Fence.GetRevision() > latest.GetRevision() {
			latest = node.State.Fence
		}
	}
	return latest
}
