package controller

import (
	"fmt"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// assessLink sets the link's state, and returns the reasons for which it is not up.
func (l *leader) assessLink(result *twinkvv1.Status) (reasons []string) {
	link := result.Link
	var heardCount, unansweredCount int
	for node, s := range l.iterateStorageNodes {
		if node.Site != l.options.Self.Site && l.isFresh(s) {
			heardCount++
			if s.report.Unanswered {
				unansweredCount++
			}
		}
	}
	switch heardCount {
	case 0:
		link.State = controlpb.LinkDown
		return []string{"no storage node of the secondary site is heard"}
	case unansweredCount:
		link.State = controlpb.LinkOneWay
		for _, node := range result.Nodes {
			if node.Site == result.SecondarySite && node.Health == controlpb.HealthUp {
				node.Health = controlpb.HealthOneWay
			}
		}
		return []string{"the secondary site is heard, but does not hear the primary"}
	}
	reasons = l.measureLatency(link)
	if liveCount, count := l.countCrossSitePaths(); 2*liveCount < count {
		reasons = append(reasons, fmt.Sprintf("only %d of %d replication paths between the sites work", liveCount, count))
	}
	link.Up, link.State = true, controlpb.LinkUp
	if len(reasons) > 0 {
		link.State = controlpb.LinkDegraded
	}
	return reasons
}

// countCrossSitePaths counts the pairs of a local and a remote storage node that share a shard.
func (l *leader) countCrossSitePaths() (liveCount, count uint32) {
	for node, load := range l.iterateLoads {
		if node.Site == l.options.Self.Site {
			liveCount += load.RemotePeers.GetLiveCount()
			count += load.RemotePeers.GetCount()
		}
	}
	return liveCount, count
}

// measureLatency sets the link's round trip, and returns the reasons for which the other site is slow.
func (l *leader) measureLatency(link *twinkvv1.LinkStatus) (reasons []string) {
	var localTrips, remoteTrips, localSyncs, remoteSyncs []time.Duration
	for node, s := range l.iterateStorageNodes {
		local, remote := s.report.Load.GetLocalPeers(), s.report.Load.GetRemotePeers()
		if node.Site == l.options.Self.Site && l.isUp(s) && remote.GetLiveCount() > 0 {
			localTrips, localSyncs = append(localTrips, time.Duration(local.GetRoundTripNs())), append(localSyncs, time.Duration(local.GetSyncLatencyNs()))
			remoteTrips, remoteSyncs = append(remoteTrips, time.Duration(remote.RoundTripNs)), append(remoteSyncs, time.Duration(remote.SyncLatencyNs))
		}
	}
	link.RoundTripMs = convertToMilliseconds(mode.ComputeMedian(remoteTrips))
	site := l.options.Self.Site
	for _, latency := range []struct {
		name          string
		remote, local time.Duration
	}{
		{"p99 round trip", l.latencies[site.GetOther()].ComputeP99(), l.latencies[site].ComputeP99()},
		{"median round trip", mode.ComputeMedian(remoteTrips), mode.ComputeMedian(localTrips)},
		{"median disk sync", mode.ComputeMedian(remoteSyncs), mode.ComputeMedian(localSyncs)},
	} {
		if mode.IsDegraded(latency.remote, latency.local) {
			reasons = append(reasons, fmt.Sprintf("the secondary site is slow: its %s is %.1f ms, against %.1f ms in the primary",
				latency.name, convertToMilliseconds(latency.remote), convertToMilliseconds(latency.local)))
		}
	}
	return reasons
}
