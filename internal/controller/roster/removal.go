package roster

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// ErrSurveyPending keeps an operation at the head of the queue.
var ErrSurveyPending = errors.New("the operation waits for the answers to its survey")

// removalSurvey asks the shards' leaders whether they keep a majority without nodes.
type removalSurvey struct {
	id        uint64
	nodes     []uint32
	startedAt env.Instant
}

// GetRemovalSurvey implements that method of admission.Host.
func (r *Roster) GetRemovalSurvey() (id uint64, nodes []uint32) { return r.survey.id, r.survey.nodes }

// EndSurvey must follow the end of each operation.
func (r *Roster) EndSurvey() { r.survey = removalSurvey{} }

// checkMajoritiesWithout fails unless every shard keeps a majority without the disks of nodes, or the loss is confirmed.
// It applies to the first waiting operation, and returns ErrSurveyPending until that can be decided.
//
// Layouts cannot show a majority: they name the intended members, and a repair changes them before the new member
// has any data. So the leaders are asked, as before the admission of a new disk.
func (r *Roster) checkMajoritiesWithout(nodes []*topology.Node, confirmation string) error {
	if isConfirmed, err := controlpb.ParseLossConfirmation(r.ClusterName, confirmation); isConfirmed || err != nil {
		return err
	}
	for _, node := range nodes {
		switch {
		case !r.Sessions.IsUp(r.Sessions.Get(node.ID)):
		case r.State.IsImportTarget(node):
			return newImportTargetRefusal(node)
		case r.State.IsLate(node) && (r.State.HasUnplacedShards() || len(r.State.Stored.Promotion.GetUnimportedShards()) > 0):
			// Its report counts no replica of its quarantined store, which it cannot offer after a removal or a retirement.
			return status.Errorf(codes.FailedPrecondition,
				"%s missed the promotion, and its earlier store may have the last copy of an unavailable shard; start the other nodes that missed it, "+
					"or run `twinkv dr readmit` or `twinkv dr import` if they are lost, and wait until all shards serve; "+
					"or pass --confirm-data-loss CLUSTER_NAME", node.Name)
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *topology.Node) bool {
		s := r.Sessions.Get(node.ID)
		return r.State.FindRecord(node.ID).StoreSerialUnused ||
			r.Sessions.IsUp(s) && !r.State.IsAssigned(node.ID) && s.Report.Load.GetReplicaCount() == 0
	})
	if len(nodes) == 0 {
		return nil
	}
	var names []string
	var ids []uint32
	for _, node := range nodes {
		if r.Sessions.IsUp(r.Sessions.Get(node.ID)) {
			return status.Errorf(codes.FailedPrecondition,
				"%s is up and holds replicas; run `twinkv node drain %[1]s` first", node.Name)
		}
		names, ids = append(names, node.Name), append(ids, uint32(node.ID))
	}
	survey := &r.survey
	if survey.id == 0 {
		*survey = removalSurvey{id: r.Environment.GetRandom().Uint64() | 1, nodes: ids, startedAt: r.Sessions.GetNow()}
	}
	// A shard of which no replica is running answers no survey, and may have its last copy on any node.
	unavailableCount := r.Host.GetSummary().UnavailableShardCount
	switch {
	case unavailableCount == 0 && !slices.ContainsFunc(nodes, r.Gate.IsEarlierDiskNeeded) && r.isSurveyAnswered():
		return nil
	case r.Sessions.GetNow().Sub(survey.startedAt) < timing.SurveyTimeout:
		return ErrSurveyPending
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

func (r *Roster) isSurveyAnswered() bool {
	id, _ := r.Gate.GetSurvey()
	for _, s := range r.Sessions.IterateStorageNodes {
		if r.Sessions.IsUp(s) && s.Report.Load.GetLeaderCount() > 0 && s.Report.Disk.GetSurveyId() != id {
			return false
		}
	}
	return true
}
