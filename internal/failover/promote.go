package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

var (
	// ErrNotFenced refuses a promotion that no fence precedes.
	ErrNotFenced = errors.New("the primary site is not fenced")
	// ErrNodesMissing reports nodes that took part in an earlier step and no longer answer.
	ErrNodesMissing = errors.New("nodes that took part in an earlier step do not answer")
	// ErrNoPromotion reports that no reachable node took part in the promotion of the newest generation.
	ErrNoPromotion = errors.New("no reachable node holds a promotion report for the current generation")
	// errBallotFailed reports that a majority answered the probe, but not a later step. The last request of an interrupted
	// run may have taken the ballot, or a restarted node may have activated a chosen plan by itself.
	errBallotFailed = errors.New("the ballot failed")
)

// maxPromotionAttemptCount bounds the ballots of one call of PromoteSecondary.
const maxPromotionAttemptCount = 3

// PromoteOptions configure PromoteSecondary.
type PromoteOptions struct {
	// DryRun computes the report and changes nothing.
	DryRun bool
	// AllowMissingNodes proceeds without nodes that have stopped answering since the fence.
	AllowMissingNodes bool
	// ConfirmDataLoss is the cluster's name, to proceed although the secondary site lacks shards.
	ConfirmDataLoss string
	// ConfirmDisksIntact attests that no restarted node has an older disk than before. It does not apply to a
	// disk that a witness contradicts.
	ConfirmDisksIntact bool
	// HoldWrites starts the new generation with topology.Settings.WritesHeld.
	HoldWrites bool
	// CreateExport, unless it is nil, requests a consistent promotion. name is unique to one attempt.
	CreateExport func(name string, cluster *topology.Topology) (RemovalExport, error)
	// Exports, unless it is nil, lets the promotion create its export from the shards after they have started. It does
	// so if a shard is large, or the export of an earlier run is missing.
	Exports ExportLocation
	// WaitForRetry must be set with Exports; see RemovedWritesOptions.
	WaitForRetry func(failureCount int) bool
	// RemovalPageSize is the size of removed writes from which a shard is large. The default is MaxRemovalPageSize.
	RemovalPageSize int
}

// checkConsistency keeps a consistent promotion from completing a plan that is not consistent.
func (o PromoteOptions) checkConsistency(plan *failoverpb.Plan) error {
	if o.CreateExport != nil && !o.DryRun && !plan.GetReport().GetConsistent() {
		return ErrInconsistentPlan
	}
	return nil
}

func (o PromoteOptions) lacksExport(plan *failoverpb.Plan) bool {
	return o.Exports != nil && plan.GetReport().GetRemoval().GetExportPath() != "" && !o.Exports.HasExport(plan)
}

// PromoteSecondary makes the fenced secondary site the primary of a new generation. If an earlier run has
// chosen a plan, it completes that plan and returns the same report.
func (c *Coordinator) PromoteSecondary(options PromoteOptions) (*twinkvv1.PromotionReport, error) {
	for attemptCount := 1; ; attemptCount++ {
		// A plan must not choose the logs of a node that is known to be down, because only that node could start those
		// shards. So the export does not just continue at another replica: a new ballot chooses among the others.
		report, err := c.attemptPromotion(options)
		isRetryable := errors.Is(err, errBallotFailed) || errors.Is(err, errSurvivorLost) && !errors.Is(err, ErrRemovalIncomplete)
		if !isRetryable || attemptCount == maxPromotionAttemptCount {
			return report, err
		}
	}
}

func (c *Coordinator) attemptPromotion(options PromoteOptions) (*twinkvv1.PromotionReport, error) {
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	if err := c.detectUnrecordedRejoin(view); err != nil {
		return nil, err
	}
	var proposal *failoverpb.Proposal
	if err := c.resolveFencedSite(view); err != nil {
		return nil, err
	}
	if view.isAwaitingRejoin() {
		proposal, err = c.readProposal(view)
	} else {
		proposal, err = c.chooseProposal(view, options)
	}
	lacksFence := errors.Is(err, ErrNotFenced) || errors.Is(err, ErrNoMajority) && findLatestFence(view.listIntact(0, 1)) == nil
	if lacksFence && !options.DryRun {
		return c.resumePromotion(view, options, err)
	}
	if err != nil {
		return nil, err
	}
	plan, err := view.unpackAmendedPlan(proposal)
	if err != nil {
		return nil, err
	}
	plan.Report.DryRun = options.DryRun
	if options.DryRun {
		if view.isAwaitingRejoin() {
			plan.Report.Summary = fmt.Sprintf("The promotion already began at %s, and this report covers no failure after that time. %s",
				plan.Report.PlannedAt.AsTime().Format(time.RFC3339), plan.Report.Summary)
		}
		return plan.Report, nil
	}
	if err := options.checkConsistency(plan); err != nil {
		return nil, err
	}
	if err := c.activateProposal(view, proposal, plan, options.AllowMissingNodes); err != nil {
		return nil, err
	}
	if err := c.completeExport(plan, options); err != nil {
		return nil, err
	}
	return plan.Report, nil
}

// resumePromotion completes the last promotion if a running node has yet to start its plan, or if its export is missing and
// the other site has not rejoined. Otherwise the operator may intend another promotion, so it returns refusal.
func (c *Coordinator) resumePromotion(view *clusterView, options PromoteOptions, refusal error) (*twinkvv1.PromotionReport, error) {
	plan, _ := c.readStoredPlan(view) // Without a plan there is nothing to complete.
	if len(view.listPromoted()) > 0 && slices.ContainsFunc(plan.GetStores(), view.isUnstarted) {
		proposal, err := c.readProposal(view)
		if err != nil {
			return nil, err
		}
		if err := c.activateProposal(view, proposal, plan, options.AllowMissingNodes); err != nil {
			return nil, err
		}
	} else if !options.lacksExport(plan) || view.mayHaveRejoined() {
		return nil, refusal
	}
	if err := c.completeExport(plan, options); err != nil {
		return nil, err
	}
	return plan.Report, nil
}

// ReadPlan returns the plan that started the newest generation.
func (c *Coordinator) ReadPlan() (*failoverpb.Plan, error) {
	view, err := c.probeCluster()
	if err != nil {
		return nil, err
	}
	return c.readStoredPlan(view)
}

func (c *Coordinator) readPlan(view *clusterView) (*failoverpb.Plan, error) {
	proposal, err := c.readProposal(view)
	if err != nil {
		return nil, err
	}
	return view.unpackAmendedPlan(proposal)
}

func (v *clusterView) listPromoted() []nodeResponse {
	return slices.DeleteFunc(v.listIntact(0, 1), func(node nodeResponse) bool { return !node.State.Promoted })
}

func (c *Coordinator) readProposal(view *clusterView) (*failoverpb.Proposal, error) {
	failures := []error{ErrNoPromotion}
	for _, node := range view.listPromoted() {
		answered, err := c.runStep(view, []nodeResponse{node},
			&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Proposal: true}}})
		if err == nil && answered[0].Proposal.GetGeneration() == uint32(view.Generation) {
			return answered[0].Proposal, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// chooseProposal runs both phases of Paxos. The first also collects the logs.
func (c *Coordinator) chooseProposal(view *clusterView, options PromoteOptions) (*failoverpb.Proposal, error) {
	view.areDisksAttested = options.ConfirmDisksIntact
	survivors := view.listSurvivors()
	if err := view.checkMajority(survivors, nil); err != nil {
		return nil, err
	}
	fence := findLatestFence(survivors)
	if fence == nil {
		return nil, fmt.Errorf("%w: no node of site %s holds a fence against generation %d",
			ErrNotFenced, view.SiteNames[view.getSecondarySite()], view.Generation)
	}
	if err := checkSurvivorBinaries(survivors); err != nil {
		return nil, err
	}
	proposal := &failoverpb.Proposal{Generation: uint32(view.Generation + 1)}
	for _, node := range survivors {
		proposal.Ballot = max(proposal.Ballot, node.State.PromisedBallot+1)
	}
	request := &failoverpb.Request{Step: &failoverpb.Request_Prepare{Prepare: &failoverpb.Prepare{Ballot: proposal.Ballot, Fence: fence}}}
	if options.DryRun {
		request.Step = &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true, Proposal: true}}
	}
	survivors, cause := c.runStep(view, survivors, request)
	if err := view.checkMajority(survivors, cause); err != nil {
		return nil, fmt.Errorf("%w: %w", errBallotFailed, err)
	}
	if accepted := findAcceptedProposal(survivors, proposal.Generation); accepted != nil {
		proposal.PackedPlan = accepted.PackedPlan
		plan, err := proposal.UnpackPlan()
		if err := cmp.Or(err, options.checkConsistency(plan)); err != nil {
			return nil, err
		}
	} else {
		names := listNames(survivors)
		missing := slices.DeleteFunc(slices.Clone(fence.SecondaryNodes), func(name string) bool {
			// A node that returned after the fence may know of a removal or retirement that the others had missed.
			isMember := slices.ContainsFunc(view.listNodes(), func(node topology.Node) bool {
				storeSerial := base.StoreID(view.findState(node.ID).GetStore()).GetStoreSerial()
				return node.Name == name && (storeSerial == 0 || storeSerial >= node.StoreSerial)
			})
			return slices.Contains(names, name) || !isMember
		})
		if len(missing) > 0 && !options.AllowMissingNodes {
			return nil, errors.Join(fmt.Errorf("%w: %s; nothing is promoted",
				ErrNodesMissing, strings.Join(missing, ", ")), cause)
		}
		coverage, err := view.computeCoverage(view.getSecondarySite(), survivors)
		if err := cmp.Or(err, view.checkCoverage(coverage, options.ConfirmDataLoss)); err != nil && !options.DryRun {
			return nil, err
		}
		plan, err := c.buildPlan(view, survivors, options)
		if err != nil {
			return nil, err
		}
		proposal = failoverpb.NewProposal(proposal.Ballot, plan)
	}
	if options.DryRun {
		return proposal, nil
	}
	request = &failoverpb.Request{Step: &failoverpb.Request_Accept{Accept: proposal}}
	if err := view.checkMajority(c.runStep(view, survivors, request)); err != nil {
		return nil, fmt.Errorf("%w: %w", errBallotFailed, err)
	}
	return proposal, nil
}

// findAcceptedProposal returns the proposal for generation with the highest ballot, or nil.
func findAcceptedProposal(nodes []nodeResponse, generation uint32) *failoverpb.Proposal {
	var latest *failoverpb.Proposal
	for _, node := range nodes {
		if node.Proposal.GetGeneration() == generation && node.Proposal.Ballot > latest.GetBallot() {
			latest = node.Proposal
		}
	}
	return latest
}

func (c *Coordinator) buildPlan(
	view *clusterView, survivors []nodeResponse, options PromoteOptions,
) (*failoverpb.Plan, error) {
	logsByShard, err := groupLogs(survivors, view.shardCount)
	if err != nil {
		return nil, err
	}
	markErasedReplicas(survivors, logsByShard)
	fence := findLatestFence(survivors)
	bounds, err := view.collectEvidence(fence, survivors).computeBounds()
	if err != nil {
		return nil, err
	}
	facts := collectSiteFacts(view, survivors, bounds)
	syncID := facts.findLastSyncID(logsByShard, view.ClusterVersion)
	survey, err := c.surveyEpochs(view, survivors, logsByShard, syncID+1)
	if err != nil {
		return nil, err
	}
	facts.damagedShards = survey.listDamagedShards()
	next := &topology.Topology{
		ClusterID: view.ClusterID, Generation: view.Generation + 1, Version: 1, PrimarySite: facts.site,
		ClusterVersion: version.Latest, StateIDGaps: view.StateIDGaps,
		SiteNames: view.SiteNames, Nodes: slices.Clone(view.Nodes), Layouts: make([]topology.Layout, view.shardCount),
	}
	var choices []Choice
	for shard, logs := range logsByShard {
		if len(logs) > 0 {
			choice := makeChoice(logs)
			next.Layouts[shard] = topology.Layout{topology.SlotLeader: choice.Log.ID.GetNode(),
				topology.SlotPrimaryVoter: choice.Partner.GetNode()}
			choices = append(choices, choice)
		}
	}
	// Any node but a survivor, in either site, may have had a store of which the survivors never heard.
	for i := range next.Nodes {
		if node := &next.Nodes[i]; node.Role == topology.RoleStorage {
			node.StoreSerial += base.StoreSerialGap
		}
	}
	report := facts.computeVerdict(logsByShard, view.getNodeName)
	nameMissingSuccessors(report, view.findMissingSuccessors(facts.site, survivors, logsByShard))
	if view.mayFencedSiteBePromoted(survivors) {
		report.Summary += fmt.Sprintf(" A switchover was running, so this holds only if site %s was not promoted: "+
			"every write that it acknowledged after a promotion of its own is lost, whatever its state ID.", fence.FencedSite)
	}
	report.ClusterName, report.PromotedSite, report.Generation = view.name, view.SiteNames[facts.site], uint32(next.Generation)
	// highestUsed bounds every state ID of the old generation, so none of them is reused (I5).
	firstStateID := (bounds.highestUsed + 1).GetNextAsync()
	if bounds.isHighestUsedEstimated {
		next.StateIDGaps, firstStateID = view.StateIDGaps.SkipStateIDs(firstStateID)
	}
	report.StateId, report.SkippedStateIds = uint64(firstStateID), controlpb.EncodeStateIDGaps(next.StateIDGaps)
	report.Operator, report.PlannedAt, report.Fence = c.Operator, timestamppb.New(c.GetWallTime()), fence
	report.MissingNodes = view.listMissing(facts.site, survivors)
	if err := c.planConsistency(view, survivors, facts, logsByShard, choices, survey, syncID, report, options); err != nil {
		return nil, err
	}
	plan := &failoverpb.Plan{Choices: addChoices(&failoverpb.Choices{}, choices), Report: report, RetainedSnapshots: survey.findRetainedSnapshots()}
	for _, node := range survivors {
		next.FindNode(node.ID).StoreSerial = node.getStore().GetStoreSerial()
		plan.Stores = append(plan.Stores, node.State.Store)
	}
	settings := view.settings
	settings.WritesHeld = settings.WritesHeld || options.HoldWrites
	report.HoldWrites = settings.WritesHeld
	plan.Membership = failoverpb.EncodeMembership(next, view.shardCount, settings)
	plan.Membership.Topology = controlpb.EncodeTopology(next)
	return plan, nil
}

func collectSiteFacts(view *clusterView, survivors []nodeResponse, bounds stateBounds) *siteFacts {
	facts := &siteFacts{
		stateBounds: bounds, site: view.getSecondarySite(), stores: map[base.StoreID]bool{},
		areDisksAttested: view.areDisksAttested, stateIDGaps: view.StateIDGaps,
	}
	for _, node := range survivors {
		facts.stores[node.getStore()] = view.isDiskCurrent(node)
		if !view.isDiskCurrent(node) {
			facts.completeFrom = noBound
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, noBound})
		}
		if view.isRolledBack(node) {
			facts.rolledBackNodes = append(facts.rolledBackNodes, node.Name)
		} else if !node.State.DiskCurrent {
			facts.unverifiedNodes = append(facts.unverifiedNodes, node.Name)
		}
		if admissionID := base.StateID(node.State.AdmissionStateId); admissionID != 0 {
			facts.completeFrom = max(facts.completeFrom, admissionID+2)
			if node.getStore().GetStoreSerial() > 1 {
				facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, admissionID})
			}
		}
	}
	for _, node := range view.Nodes {
		switch {
		case node.Role != topology.RoleStorage || node.Site != facts.site || containsNode(survivors, node.ID):
		case node.RemovedStateID != 0:
			facts.completeFrom = max(facts.completeFrom, node.RemovedStateID+2)
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, node.RemovedStateID})
		default:
			facts.completeFrom = noBound
			facts.absentDisks = append(facts.absentDisks, absentDisk{node.ID, noBound})
		}
	}
	return facts
}

// activateProposal starts the chosen plan on each of its stores that has not been replaced since. With
// allowsMissing, up to half of them may fail to confirm.
func (c *Coordinator) activateProposal(
	view *clusterView, proposal *failoverpb.Proposal, plan *failoverpb.Plan, allowsMissing bool,
) error {
	stores := plan.Stores
	// The plan does not rely on these disks being current.
	unverifiedNames := slices.Concat(plan.Report.RolledBackNodes, plan.Report.RestartedNodes)
	var targets []nodeResponse
	var silent []string
	for _, store := range stores {
		node := view.FindNode(base.StoreID(store).GetNode())
		state := view.states[node.ID]
		if slices.Contains(unverifiedNames, node.Name) {
			state = view.findState(node.ID)
		}
		isRetired := node.StoreSerial > base.StoreID(store).GetStoreSerial() || node.State == topology.NodeRemoved
		switch {
		case state.GetGeneration() == proposal.Generation:
		// The plan overrides a topology of the old generation that has appeared since it was chosen.
		case isRetired && uint32(view.Generation) == proposal.Generation:
		case state == nil:
			silent = append(silent, node.Name)
		default:
			targets = append(targets, nodeResponse{Node: *node, State: state})
		}
	}
	request := &failoverpb.Request{Generation: proposal.Generation - 1,
		Step: &failoverpb.Request_Activate{Activate: proposal}}
	activated, cause := c.runStep(view, targets, request)
	isActivated := func(node nodeResponse) bool { return containsNode(activated, node.ID) }
	pending := append(silent, listNames(slices.DeleteFunc(targets, isActivated))...)
	if len(pending) > 0 && (!allowsMissing || 2*len(pending) > len(stores)) {
		return errors.Join(fmt.Errorf("%w: %s; the plan is final, but they have not confirmed generation %d",
			ErrNodesMissing, strings.Join(pending, ", "), proposal.GetGeneration()), cause)
	}
	return nil
}
