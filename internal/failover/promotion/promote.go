package promotion

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/proof"
)

var (
	// ErrNotFenced refuses a promotion that no fence precedes.
	ErrNotFenced = errors.New("the primary site is not fenced")
	// ErrNodesMissing reports nodes that took part in an earlier step and no longer answer.
	ErrNodesMissing = errors.New("nodes that took part in an earlier step do not answer")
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
	// ConfirmDataLoss is the cluster's name, to proceed although the secondary site lacks shards, or with ErrPartialTransactions.
	ConfirmDataLoss string
	// ConfirmDisksIntact attests that no restarted node has an older disk than before. It does not apply to a
	// disk that a witness contradicts.
	ConfirmDisksIntact bool
	// HoldWrites starts the new generation with topology.Settings.WritesHeld.
	HoldWrites bool
	// KeepsAllWrites removes no write in a cluster that has had transactions across shards. It excludes CreateExport.
	KeepsAllWrites bool
	// CreateExport, unless it is nil, requests a consistent promotion. name is unique to one attempt.
	CreateExport func(name string, cluster *topology.Topology) (RemovalExport, error)
	// Exports, unless it is nil, lets the promotion create its export from the shards after they have started. It does
	// so if the removed writes are large, or the export of an earlier run is missing.
	Exports ExportLocation
	// OnExportStart, unless it is nil, is called before that export, when the site is already promoted.
	OnExportStart func(path string)
	// OnExportEnd, unless it is nil, is called once that export is complete. summary also counts Removal.LargeShards.
	OnExportEnd func(summary *RemovedWritesSummary)
	// OnPhaseEnd, unless it is nil, gets the name and the duration of each phase, also of one that fails.
	OnPhaseEnd func(name string, duration time.Duration)
	// WaitForRetry must be set with Exports; see RemovedWritesOptions.
	WaitForRetry func(failureCount int) bool
	// RemovalPageSize is the size of removed writes from which a shard is large; see also failoverpb.SurveyPageCount.
	// The default is MaxRemovalPageSize.
	RemovalPageSize int
}

// startPhase returns the function that passes the phase with name to OnPhaseEnd.
func (o PromoteOptions) startPhase(c *failover.Coordinator, name string) (endPhase func()) {
	if o.OnPhaseEnd == nil {
		return func() {}
	}
	start := c.GetWallTime()
	return func() { o.OnPhaseEnd(name, c.GetWallTime().Sub(start)) }
}

// checkConsistency keeps a consistent promotion from completing a plan that is not consistent.
func (o PromoteOptions) checkConsistency(plan *failoverpb.Plan) error {
	if o.CreateExport != nil && !o.DryRun && !plan.GetReport().GetConsistent() {
		return proof.ErrInconsistentPlan
	}
	return nil
}

// collectRefusals returns err, except that a dry run gets the text of an ErrShardsUncovered for its report instead.
func (o PromoteOptions) collectRefusals(err error) ([]string, error) {
	if o.DryRun && errors.Is(err, ErrShardsUncovered) {
		return []string{err.Error()}, nil
	}
	return nil, err
}

func (o PromoteOptions) lacksExport(plan *failoverpb.Plan) bool {
	return o.Exports != nil && plan.GetReport().GetRemoval().GetExportPath() != "" && !o.Exports.HasExport(plan)
}

// PromoteSecondary makes the fenced secondary site the primary of a new generation. If an earlier run has
// chosen a plan, it completes that plan and returns the same report.
func PromoteSecondary(c *failover.Coordinator, options PromoteOptions) (*twinkvv1.PromotionReport, error) {
	for attemptCount := 1; ; attemptCount++ {
		// A plan must not choose the logs of a node that is known to be down, because only that node could start those
		// shards. So the export does not just continue at another replica: a new ballot chooses among the others.
		report, err := attemptPromotion(c, options)
		isSurvivorLost := errors.Is(err, failover.ErrSurvivorLost) && !errors.Is(err, ErrRemovalIncomplete)
		if isSurvivorLost {
			err = fmt.Errorf("%w; nothing is promoted", err)
		}
		if isRetryable := isSurvivorLost || errors.Is(err, errBallotFailed); !isRetryable || attemptCount == maxPromotionAttemptCount {
			return report, err
		}
	}
}

func attemptPromotion(c *failover.Coordinator, options PromoteOptions) (*twinkvv1.PromotionReport, error) {
	endPhase := options.startPhase(c, "probe the nodes")
	view, err := probeAfterFence(c)
	endPhase()
	if err != nil {
		return nil, err
	}
	if err := c.DetectUnrecordedRejoin(view); err != nil {
		return nil, err
	}
	var proposal *failoverpb.Proposal
	if err := resolveFencedSite(c, view); err != nil {
		return nil, err
	}
	if view.IsAwaitingRejoin() {
		proposal, err = c.ReadProposal(view)
	} else {
		proposal, err = chooseProposal(c, view, options)
	}
	lacksFence := errors.Is(err, ErrNotFenced) || errors.Is(err, failover.ErrNoMajority) && findLatestFence(view.ListIntact(0, 1)) == nil
	if lacksFence && !options.DryRun {
		return resumePromotion(c, view, options, err)
	}
	if err != nil {
		return nil, err
	}
	plan, err := view.UnpackAmendedPlan(proposal)
	if err != nil {
		return nil, err
	}
	plan.Report.DryRun = options.DryRun
	if options.DryRun {
		if view.IsAwaitingRejoin() {
			plan.Report.Summary = fmt.Sprintf("The promotion already began at %s, and this report covers no failure after that time. %s",
				plan.Report.PlannedAt.AsTime().Format(time.RFC3339), plan.Report.Summary)
		}
		return plan.Report, nil
	}
	if err := options.checkConsistency(plan); err != nil {
		return nil, err
	}
	if err := activateProposal(c, view, proposal, plan, options); err != nil {
		return nil, err
	}
	if err := completeExport(c, plan, options); err != nil {
		return nil, err
	}
	return plan.Report, nil
}

// adviseDiskConfirmation names ConfirmDisksIntact in a refusal that the unverified disks of report may have caused.
func (o PromoteOptions) adviseDiskConfirmation(refusal error, report *twinkvv1.PromotionReport) error {
	dependsOnDisks := errors.Is(refusal, ErrPartialTransactions) || errors.Is(refusal, ErrFeedChangesMissing) || errors.Is(refusal, proof.ErrInconsistent)
	if !dependsOnDisks || o.ConfirmDisksIntact || len(report.RestartedNodes) == 0 {
		return refusal
	}
	return fmt.Errorf("%w\nThe disks of the restarted nodes %s are unverified. If none was restored from a copy or replaced by one, "+
		"first repeat the command with --confirm-disks-intact", refusal, strings.Join(report.RestartedNodes, ", "))
}

// resumePromotion completes the last promotion if a running node has yet to start its plan, or if its export is missing and
// the other site has not rejoined. Otherwise the operator may intend another promotion, so it returns refusal.
func resumePromotion(c *failover.Coordinator, view *failover.ClusterView, options PromoteOptions, refusal error) (*twinkvv1.PromotionReport, error) {
	plan, _ := c.ReadStoredPlan(view) // Without a plan there is nothing to complete.
	hasUnstartedStore := slices.ContainsFunc(plan.GetStores(), func(store uint32) bool { return isUnstarted(view, store) })
	if len(view.ListPromoted()) > 0 && hasUnstartedStore {
		proposal, err := c.ReadProposal(view)
		if err != nil {
			return nil, err
		}
		if err := activateProposal(c, view, proposal, plan, options); err != nil {
			return nil, err
		}
	} else if !options.lacksExport(plan) || view.MayHaveRejoined() {
		return nil, refusal
	}
	if err := completeExport(c, plan, options); err != nil {
		return nil, err
	}
	return plan.Report, nil
}

// chooseProposal runs both phases of Paxos. The first also collects the logs.
func chooseProposal(c *failover.Coordinator, view *failover.ClusterView, options PromoteOptions) (*failoverpb.Proposal, error) {
	view.AreDisksAttested = options.ConfirmDisksIntact
	survivors := view.ListSurvivors()
	if err := view.CheckQuorum(survivors, nil); err != nil {
		return nil, err
	}
	fence := findLatestFence(survivors)
	if fence == nil {
		return nil, fmt.Errorf("%w: no node of site %s holds a fence against generation %d",
			ErrNotFenced, view.SiteNames[view.GetSecondarySite()], view.Generation)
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
	endPhase := options.startPhase(c, "read the logs")
	survivors, cause := c.RunStep(view, survivors, request)
	endPhase()
	if errors.Is(cause, failoverpb.ErrBallotTaken) { // That node is not missing, and its logs belong in the plan.
		return nil, fmt.Errorf("%w: %w", errBallotFailed, cause)
	}
	if err := view.CheckQuorum(survivors, cause); err != nil {
		return nil, fmt.Errorf("%w: %w", errBallotFailed, err)
	}
	if accepted := findAcceptedProposal(survivors, proposal.Generation); accepted != nil {
		proposal.PackedPlan = accepted.PackedPlan
		plan, err := proposal.UnpackPlan()
		if err := cmp.Or(err, options.checkConsistency(plan)); err != nil {
			return nil, err
		}
	} else {
		names := failover.ListNames(survivors)
		missing := slices.DeleteFunc(slices.Clone(fence.SecondaryNodes), func(name string) bool {
			// A node that returned after the fence may know of a removal or retirement that the others had missed.
			isMember := slices.ContainsFunc(view.ListNodes(), func(node topology.Node) bool {
				storeSerial := base.StoreID(view.FindState(node.ID).GetStore()).GetStoreSerial()
				return node.Name == name && (storeSerial == 0 || storeSerial >= node.StoreSerial)
			})
			return slices.Contains(names, name) || slices.Contains(fence.DeadNodes, name) || !isMember
		})
		if len(missing) > 0 && !options.AllowMissingNodes {
			return nil, errors.Join(fmt.Errorf("%w: %s; nothing is promoted",
				ErrNodesMissing, strings.Join(missing, ", ")), cause)
		}
		coverage, err := computeCoverage(view, view.GetSecondarySite(), survivors)
		refusals, err := options.collectRefusals(cmp.Or(err, checkCoverage(view, coverage, options.ConfirmDataLoss)))
		if err != nil {
			return nil, err
		}
		plan, err := buildPlan(c, view, survivors, options)
		if err != nil {
			return nil, err
		}
		plan.Report.Refusals = append(refusals, plan.Report.Refusals...)
		proposal = failoverpb.NewProposal(proposal.Ballot, plan)
	}
	if options.DryRun {
		return proposal, nil
	}
	request = &failoverpb.Request{Step: &failoverpb.Request_Accept{Accept: proposal}}
	defer options.startPhase(c, "store the plan")()
	if err := view.CheckQuorum(c.RunStep(view, survivors, request)); err != nil {
		return nil, fmt.Errorf("%w: %w", errBallotFailed, err)
	}
	return proposal, nil
}

// findAcceptedProposal returns the proposal for generation with the highest ballot, or nil.
func findAcceptedProposal(nodes []failover.NodeResponse, generation uint32) *failoverpb.Proposal {
	var latest *failoverpb.Proposal
	for _, node := range nodes {
		if node.Proposal.GetGeneration() == generation && node.Proposal.Ballot > latest.GetBallot() {
			latest = node.Proposal
		}
	}
	return latest
}

// activateProposal starts the chosen plan on each of its stores that has not been replaced since. With
// AllowMissingNodes, up to half of them may fail to confirm.
func activateProposal(
	c *failover.Coordinator, view *failover.ClusterView, proposal *failoverpb.Proposal, plan *failoverpb.Plan, options PromoteOptions,
) error {
	defer options.startPhase(c, "start the generation")()
	stores := plan.Stores
	// The plan does not rely on these disks being current.
	unverifiedNames := slices.Concat(plan.Report.RolledBackNodes, plan.Report.RestartedNodes)
	var targets []failover.NodeResponse
	var silent []string
	for _, store := range stores {
		node := view.FindNode(base.StoreID(store).GetNode())
		state := view.States[node.ID]
		if slices.Contains(unverifiedNames, node.Name) {
			state = view.FindState(node.ID)
		}
		isRetired := node.StoreSerial > base.StoreID(store).GetStoreSerial() || node.State == topology.NodeRemoved
		switch {
		case state.GetGeneration() == proposal.Generation:
		// The plan overrides a topology of the old generation that has appeared since it was chosen.
		case isRetired && uint32(view.Generation) == proposal.Generation:
		case state == nil:
			silent = append(silent, node.Name)
		default:
			targets = append(targets, failover.NodeResponse{Node: *node, State: state})
		}
	}
	request := &failoverpb.Request{Generation: proposal.Generation - 1,
		Step: &failoverpb.Request_Activate{Activate: proposal}}
	activated, cause := c.RunStep(view, targets, request)
	isActivated := func(node failover.NodeResponse) bool { return failover.ContainsNode(activated, node.ID) }
	pending := append(silent, failover.ListNames(slices.DeleteFunc(targets, isActivated))...)
	if len(pending) > 0 && (!options.AllowMissingNodes || 2*len(pending) > len(stores)) {
		return errors.Join(fmt.Errorf("%w: %s; the plan is final, but they have not confirmed generation %d",
			ErrNodesMissing, strings.Join(pending, ", "), proposal.GetGeneration()), cause)
	}
	return nil
}

// isUnstarted reports whether a store of the last promotion's plan is not retired, and answers in the fenced generation.
func isUnstarted(view *failover.ClusterView, store uint32) bool {
	node := view.FindNode(base.StoreID(store).GetNode())
	if node == nil || node.State == topology.NodeRemoved || uint32(node.GetStore()) != store {
		return false
	}
	state := view.FindState(node.ID)
	return state.GetStore() == store && state.GetGeneration()+1 == uint32(view.Generation)
}
