package liveness

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// minSlowEpisodeCount is the least number of episodes within timing.SlownessWindow that makes a node slow.
	minSlowEpisodeCount = 8
	// An exchange that is later than severeDelay counts as two episodes. Healthy machines rarely exceed it.
	severeDelay = 3 * SlowMargin
	// episodeFactor is how many times as many episodes as the others of its site a slow node has.
	episodeFactor = 2
	// episodesPerDelayShare converts a tickDelayShare to the episodes that such pauses cause on average. The peakCount of a
	// pausing node can be far below that by chance.
	episodesPerDelayShare = 100
	// overloadedPeakCount exceeds every possible number of episodes.
	overloadedPeakCount = 2*int(timing.SlownessWindow/timing.EpisodeInterval+1) + 1
	// irregularPeakCount is the least slownessMonitor.peakCount that disables timing.FastSuspectTimeout.
	irregularPeakCount = minSlowEpisodeCount * 3 / 2
	// In each peakDecayInterval, slownessMonitor.peakCount falls by one, and by half its excess over irregularPeakCount.
	// No peak therefore disables timing.FastSuspectTimeout for longer than timing.FastDetectionBackoff.
	peakDecayInterval = 10 * time.Second
)

// slownessMonitor decides whether this node is slow. A late exchange of heartbeats does not show which end caused it,
// but late exchanges with different peers have only this node in common. Added delay, packet loss, a slow disk and a
// lack of CPU all cause them again and again, and one pause causes them once.
type slownessMonitor struct {
	// episodes are the instants of late exchanges within timing.SlownessWindow. Consecutive exchanges are at least
	// timing.EpisodeInterval apart, and are with different peers. The last one was with lastPeer.
	episodes []env.Instant
	lastPeer base.NodeID
	lateness latenessHistory
	// peakCount is the recent maximum of len(episodes). It last changed at peakAt.
	peakCount int
	peakAt    env.Instant
	// saturation and overload are when the node last had a long queue, and that or refusals.
	saturation, overload Contact

	isSlow bool
	// exceededAt is when the episodes last exceeded the limit. The node stays slow for holdDuration after it.
	exceededAt   env.Instant
	holdDuration time.Duration
}

func (m *slownessMonitor) recordLateExchange(now env.Instant, peer base.NodeID, delay time.Duration) {
	m.lateness.recordLateExchange(now, delay)
	if count := len(m.episodes); count > 0 && (peer == m.lastPeer || now.Sub(m.episodes[count-1]) < timing.EpisodeInterval) {
		return
	}
	m.episodes, m.lastPeer = append(m.episodes, now), peer
	if delay > severeDelay {
		m.episodes = append(m.episodes, now)
	}
}

// Load is what a node measures about itself at a tick.
type Load struct {
	// TickDelay is how late the tick runs, and ProcessorTime the CPU time that the process has used since its start.
	TickDelay, ProcessorTime time.Duration
	// StealShare is the recent fraction of the time of its processors that a hypervisor has withheld.
	StealShare float64
	// Throughput is in writes per second.
	Throughput float64
	// IsSaturated says that the node has many unfinished writes, HasBacklog that they are many for its throughput, and
	// IsShedding that it refuses some.
	IsSaturated, HasBacklog, IsShedding bool
	// HasStalledRead says that a get or a scan has exceeded its timeout in the disk.
	HasStalledRead bool
}

// ObserveLoad must precede UpdateSlowness.
func (d *Detector) ObserveLoad(now env.Instant, load Load) {
	d.throttling.recordTick(now, load)
	d.hasStalledRead = load.HasStalledRead
	if load.IsSaturated {
		d.slowness.saturation.RecordMessage(now)
	}
	if load.IsSaturated || load.IsShedding {
		d.slowness.overload.RecordMessage(now)
	}
}

// getAnnouncedPeak returns the peakCount for heartbeats. An overloaded node announces overloadedPeakCount, so that
// its peers neither give it their roles nor suspect it early.
func (m *slownessMonitor) getAnnouncedPeak(now env.Instant) int {
	if m.overload.IsLive(now, timing.SlownessWindow) {
		return overloadedPeakCount
	}
	return m.peakCount
}

// updateVerdict compares this node with sitePeaks, the peakCount of each node that could take over its roles. A fault
// that they share, such as a slow link or a busy host, thus makes none of them slow.
func (m *slownessMonitor) updateVerdict(now env.Instant, sitePeaks []int) {
	m.episodes = slices.DeleteFunc(m.episodes, func(at env.Instant) bool { return now.Sub(at) > timing.SlownessWindow })
	m.lateness.expireIntervals(now)
	count := len(m.episodes)
	if count >= m.peakCount {
		m.peakCount, m.peakAt = count, now
	} else if now.Sub(m.peakAt) >= peakDecayInterval {
		excess := max(m.peakCount-irregularPeakCount, 0)
		m.peakCount, m.peakAt = max(m.peakCount-1-excess/2, count), now
	}
	if m.isSlow {
		count *= 2 // Hysteresis.
	}
	sitePeak := m.peakCount
	if len(sitePeaks) > 0 {
		slices.Sort(sitePeaks)
		sitePeak = sitePeaks[len(sitePeaks)/2]
	}
	// The queue of a saturated node delays its exchanges, so only the throttlingMonitor can tell its load from a fault.
	isFault := m.isSlow || m.lateness.showsFault() && !m.saturation.IsLive(now, timing.SlownessWindow)
	if len(sitePeaks) == 0 || !isFault || count < minSlowEpisodeCount || count <= episodeFactor*sitePeak {
		if m.isSlow && now.Sub(m.exceededAt) >= m.holdDuration {
			// The excess over sitePeak came from this node's fault, which has ended. It would delay the detection of a
			// silent peer, and prevent the verdict of a slow one.
			m.isSlow, m.peakCount = false, max(min(m.peakCount, sitePeak), len(m.episodes))
		}
		return
	}
	if !m.isSlow {
		m.holdDuration = computeNextHold(m.holdDuration, now.Sub(m.exceededAt), timing.MaxSlownessHold)
	}
	m.isSlow, m.exceededAt = true, now
}

// computeNextHold returns how long a node gives up its roles for a fault that returns after interval. A node may be
// slow only under the load of its roles, so each relapse doubles that time, up to maxHold.
func computeNextHold(previous, interval, maxHold time.Duration) time.Duration {
	if interval > 2*maxHold {
		previous = 0
	}
	return min(max(2*previous, timing.SlownessWindow), maxHold)
}
