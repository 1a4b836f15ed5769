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
	bounds := feed.Bounds{Status: s.checkCursor(request.After), Generation: s.Host.GetIdentity().Generation, Newest: s.Epochs.GetCatalog().GetNewest()}
	if s.countStatus(bounds.Status); bounds.Status == feed.StatusOK {
		s.observeCursor(request.After)
		s.listSnapshots(&request, &bounds)
	}
	response := s.Host.MakeResponse(command.CodeOK)
	response.Page = bounds.MakePage()
	w.SendResponse(response)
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

// checkCursor also requires that the cluster has had snapshot. A start from copies of all disks reuses epochs.
func (s *Server) checkCursor(snapshot base.Snapshot) feed.Status {
	switch status := s.checkSnapshot(snapshot); {
	case status != feed.StatusOK:
		return status
	case snapshot.Epoch < s.Retention.GetOldestRetained():
		return feed.StatusExpired
	case snapshot.Generation < s.Host.GetIdentity().Generation || s.Epochs.GetLineage().HasSnapshot(snapshot):
		return feed.StatusOK
	case snapshot.Epoch > s.Epochs.GetCatalog().GetNewest().Epoch:
		return feed.StatusUnavailable
	default:
		return feed.StatusExpired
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
	catalog, floorEpoch := s.Epochs.GetCatalog(), s.Gate.GetConfirmedEpoch()
	if previous := catalog.GetPrevious(); previous != nil && last.Generation < bounds.Generation {
		addSnapshots(previous, base.MaxEpoch)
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
