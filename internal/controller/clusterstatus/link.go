package clusterstatus

import (
	"fmt"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// assessLink sets the link's state, and returns the reasons for which it is not up.
func (in *Input) assessLink(result *twinkvv1.Status) (reasons []string) {
	link := result.Link
	var heardCount, unansweredCount int
	for process := range in.iterateStorageNodes {
		if process.Node.Site != in.Self.Site && process.IsLive {
			heardCount++
			if process.IsUnanswered {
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
	reasons = in.measureLatency(link)
	if liveCount, count := in.countCrossSitePaths(); 2*liveCount < count {
		reasons = append(reasons, fmt.Sprintf("only %d of %d replication paths between the sites work", liveCount, count))
	}
	link.Up, link.State = true, controlpb.LinkUp
	if len(reasons) > 0 {
		link.State = controlpb.LinkDegraded
	}
	return reasons
}

// countCrossSitePaths counts the pairs of a local and a remote storage node that share a shard.
func (in *Input) countCrossSitePaths() (liveCount, count uint32) {
	for process, load := range in.iterateLoads {
		if process.Node.Site == in.Self.Site {
			liveCount += load.RemotePeers.GetLiveCount()
			count += load.RemotePeers.GetCount()
		}
	}
	return liveCount, count
}

// measureLatency sets the link's round trip, and returns the reasons for which the other site is slow.
func (in *Input) measureLatency(link *twinkvv1.LinkStatus) (reasons []string) {
	var localTrips, remoteTrips, localSyncs, remoteSyncs []time.Duration
	for process := range in.iterateStorageNodes {
		local, remote := process.Load.GetLocalPeers(), process.Load.GetRemotePeers()
		if process.Node.Site == in.Self.Site && process.IsUp && remote.GetLiveCount() > 0 {
			localTrips = append(localTrips, time.Duration(local.GetRoundTripNs()))
			localSyncs = append(localSyncs, time.Duration(local.GetSyncLatencyNs()))
			remoteTrips = append(remoteTrips, time.Duration(remote.RoundTripNs))
			remoteSyncs = append(remoteSyncs, time.Duration(remote.SyncLatencyNs))
		}
	}
	link.RoundTripMs = convertToMilliseconds(mode.ComputeMedian(remoteTrips))
	site := in.Self.Site
	for _, latency := range []struct {
		name          string
		remote, local time.Duration
	}{
		{"p99 round trip", in.RoundTripP99[site.GetOther()], in.RoundTripP99[site]},
		{"median round trip", mode.ComputeMedian(remoteTrips), mode.ComputeMedian(localTrips)},
		{"median disk sync", mode.ComputeMedian(remoteSyncs), mode.ComputeMedian(localSyncs)},
	} {
		if mode.IsDegraded(latency.remote, latency.local) {
			reasons = append(reasons,
				fmt.Sprintf("the secondary site is slow: its %s is %.1f ms, against %.1f ms in the primary",
					latency.name, convertToMilliseconds(latency.remote), convertToMilliseconds(latency.local)))
		}
	}
	return reasons
}
