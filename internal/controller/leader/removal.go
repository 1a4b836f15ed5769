package leader

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// errSurveyPending keeps an operation at the head of the queue.
var errSurveyPending = errors.New("the operation waits for the answers to its survey")

// parseConfirmation reports whether the operator has confirmed a loss of data by typing the cluster's name.
func (l *Leader) parseConfirmation(confirmation string) (bool, error) {
	if confirmation != "" && confirmation != l.options.ClusterName {
		return false, status.Errorf(codes.InvalidArgument,
			"the confirmation of data loss names cluster %q, but this is %q", confirmation, l.options.ClusterName)
	}
	return confirmation != "", nil
}

// removalSurvey asks the shards' leaders whether they keep a majority without nodes.
type removalSurvey struct {
	id        uint64
	nodes     []uint32
	startedAt env.Instant
}

// GetRemovalSurvey implements admission.Host. It returns the survey of the first waiting operation.
func (l *Leader) GetRemovalSurvey() (id uint64, nodes []uint32) {
	if len(l.operations.waiting) == 0 {
		return 0, nil
	}
	survey := l.operations.waiting[0].survey
	return survey.id, survey.nodes
}

// checkMajoritiesWithout fails unless every shard keeps a majority without the disks of nodes, or the loss is confirmed.
// It applies to the first waiting operation, and returns errSurveyPending until that can be decided.
//
// Layouts cannot show a majority: they name the intended members, and a repair changes them before the new member
// has any data. So the leaders are asked, as before the admission of a new disk.
func (l *Leader) checkMajoritiesWithout(nodes []*topology.Node, confirmation string) error {
	if isConfirmed, err := l.parseConfirmation(confirmation); isConfirmed || err != nil {
		return err
	}
	for _, node := range nodes {
		switch {
		case !l.sessions.IsUp(l.sessions.Get(node.ID)):
		case l.isImportTarget(node):
			return newImportTargetRefusal(node)
		case l.isLate(node) && (l.hasUnplacedShards() || len(l.state.Stored.Promotion.GetUnimportedShards()) > 0):
			// Its report counts no replica of its quarantined store, which it cannot offer after a removal or a retirement.
			return status.Errorf(codes.FailedPrecondition,
				"%s missed the promotion, and its earlier store may have the last copy of an unavailable shard; start the other nodes that missed it, "+
					"or run `twinkv dr readmit` or `twinkv dr import` if they are lost, and wait until all shards serve; "+
					"or pass --confirm-data-loss CLUSTER_NAME", node.Name)
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *topology.Node) bool {
		s := l.sessions.Get(node.ID)
		return l.state.FindRecord(node.ID).StoreSerialUnused ||
			l.sessions.IsUp(s) && !l.isAssigned(node.ID) && s.Report.Load.GetReplicaCount() == 0
	})
	if len(nodes) == 0 {
		return nil
	}
	var names []string
	var ids []uint32
	for _, node := range nodes {
		if l.sessions.IsUp(l.sessions.Get(node.ID)) {
			return status.Errorf(codes.FailedPrecondition,
				"%s is up and holds replicas; run `twinkv node drain %[1]s` first", node.Name)
		}
		names, ids = append(names, node.Name), append(ids, uint32(node.ID))
	}
	survey := &l.operations.waiting[0].survey
	if survey.id == 0 {
		*survey = removalSurvey{id: l.environment.GetRandom().Uint64() | 1, nodes: ids, startedAt: l.now}
	}
	// A shard of which no replica is running answers no survey, and may have its last copy on any node.
	unavailableCount := l.getSummary().UnavailableShardCount
	switch {
	case unavailableCount == 0 && !slices.ContainsFunc(nodes, l.gate.IsEarlierDiskNeeded) && l.isSurveyAnswered():
		return nil
	case l.now.Sub(survey.startedAt) < timing.SurveyTimeout:
		return errSurveyPending
	default:
		return status.Errorf(codes.FailedPrecondition,
			"some shards have no majority without %s, which may hold their last copy, "+
				"or need them as a site's only voter until the mode is async, or reach no other current replica in that site; "+
				"start the nodes that are down, wait for the repair, "+
				"run `twinkv dr recover` if they are lost, or pass --confirm-data-loss CLUSTER_NAME",
			strings.Join(names, ", "))
	}
}

func newImportTargetRefusal(node *topology.Node) error {
	return status.Errorf(codes.FailedPrecondition,
		"%s is the target of an unfinished import; wait until all shards serve, or run `twinkv dr import` if the import has failed", node.Name)
}

func (l *Leader) isSurveyAnswered() bool {
	id, _ := l.gate.GetSurvey()
	for _, s := range l.sessions.IterateStorageNodes {
		if l.sessions.IsUp(s) && s.Report.Load.GetLeaderCount() > 0 && s.Report.Disk.GetSurveyId() != id {
			return false
		}
	}
	return true
}
