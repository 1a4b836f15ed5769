package feedserver

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

func (s *Server) answerBounds(w *responsegate.Waiter, query *command.Query) {
	request, err := feed.DecodeBoundsRequest(query)
	if err != nil || request.After.IsZero() {
		w.SendResponse(s.Host.MakeResponse(command.CodeInvalid))
		return
	}
	status, isDiverged := s.checkCursor(request.After)
	bounds := feed.Bounds{Status: status, Generation: s.Host.GetIdentity().Generation, Newest: s.Epochs.GetCatalog().GetNewest()}
	if s.countStatus(bounds.Status); bounds.Status == feed.StatusOK {
		s.observeCursor(request.After)
		s.listSnapshots(&request, &bounds)
	} else if isDiverged {
		bounds.MarkDiverged(request.After)
	} else if bounds.Status == feed.StatusDropped {
		bounds.SetKeptSnapshot(s.findKeptSnapshot(request.After))
	}
	response := s.Host.MakeResponse(command.CodeOK)
	response.Page = bounds.MakePage()
	w.SendResponse(response)
}

// findKeptSnapshot returns the last snapshot before dropped that the promotions have kept, or zero if the node knows none.
func (s *Server) findKeptSnapshot(dropped base.Snapshot) base.Snapshot {
	lineage := s.Epochs.GetLineage()
	catalog := lineage.FindCatalog(dropped.Generation)
	if catalog == nil {
		return base.Snapshot{}
	}
	kept := catalog.FindByEpoch(s.Host.GetSettings().FeedRetainedEpochs.FindRetainedEpoch(dropped.Generation, s.Host.GetIdentity().Generation))
	for lineage.IsUncommitted(kept) {
		kept = catalog.FindByEpoch(kept.Epoch - 1)
	}
	return kept
}

// checkSnapshot reports whether the node's generation continues the history of snapshot.
func (s *Server) checkSnapshot(snapshot base.Snapshot) feed.Status {
	identity, settings := s.Host.GetIdentity(), s.Host.GetSettings()
	switch {
	case !s.Host.IsServing():
		return feed.StatusUnavailable
	case snapshot.Cluster != identity.ClusterID:
		return feed.StatusForeign
	case snapshot.Generation > identity.Generation:
		return feed.StatusUnavailable
	case settings.FeedRetention == 0:
		return feed.StatusDisabled
	case snapshot.Epoch > settings.FeedRetainedEpochs.FindRetainedEpoch(snapshot.Generation, identity.Generation):
		return feed.StatusDropped
	default:
		return feed.StatusOK
	}
}

// checkCursor also requires that the cluster has had snapshot. A start from copies of all disks reuses epochs. isDiverged is the
// result of feed.Bounds.IsDiverged.
func (s *Server) checkCursor(snapshot base.Snapshot) (_ feed.Status, isDiverged bool) {
	lineage := s.Epochs.GetLineage()
	catalog, isEarlier := lineage.FindCatalog(snapshot.Generation), snapshot.Generation < s.Host.GetIdentity().Generation
	switch status := s.checkSnapshot(snapshot); {
	case status != feed.StatusOK:
		return status, false
	case snapshot.Epoch < s.Retention.GetOldestRetained():
		return feed.StatusExpired, false
	case lineage.HasSnapshot(snapshot) || catalog != nil && catalog.FindByEpoch(snapshot.Epoch) == snapshot:
		return feed.StatusOK, false
	case catalog != nil && (snapshot.Epoch <= catalog.GetNewest().Epoch || isEarlier && lineage.HasAncestry()):
		return feed.StatusExpired, !catalog.FindByEpoch(snapshot.Epoch).IsZero()
	case isEarlier && (lineage.HasAncestry() || s.Host.GetSettings().FeedVersion6Epoch == 0):
		return feed.StatusOK, false // Its generation has ended below version.V6, when the nodes did not pass its catalog on.
	default:
		return feed.StatusUnavailable, false
	}
}

// listSnapshots sets bounds.Snapshots and bounds.SafeEpoch. A node that lacks the catalog of an earlier generation omits its
// snapshots, which only makes a window longer.
func (s *Server) listSnapshots(request *feed.BoundsRequest, bounds *feed.Bounds) {
	last := request.After
	addSnapshots := func(catalog *epoch.Catalog, maxEpoch base.Epoch) {
		for next := catalog.FindAfterEpoch(last.Epoch); len(bounds.Snapshots) < feed.MaxBoundCount; next = catalog.FindAfterEpoch(next.Epoch) {
			if next.IsZero() || next.Epoch > maxEpoch || next.Generation < last.Generation || s.checkSnapshot(next) != feed.StatusOK {
				return
			}
			if !s.Epochs.GetLineage().IsUncommitted(next) {
				bounds.Snapshots, last = append(bounds.Snapshots, next), next
			}
		}
	}
	catalog, floorEpoch := s.Epochs.GetCatalog(), s.Gate.GetFeedFloor()
	for _, earlier := range s.Epochs.GetLineage().ListEarlierCatalogs() {
		addSnapshots(&earlier, base.MaxEpoch)
	}
	if bounds.SafeEpoch = floorEpoch; last.Generation < bounds.Generation { // It was at most the floor of its generation.
		bounds.SafeEpoch = max(floorEpoch, last.Epoch)
	}
	if request.IncludesSingleSite {
		addSnapshots(catalog, base.MaxEpoch)
	} else {
		addSnapshots(catalog, floorEpoch)
	}
}
