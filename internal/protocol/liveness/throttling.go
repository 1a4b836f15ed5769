package liveness

import (
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// journal/design/throttled-nodes.md has the measurements behind these values.
const (
	// A node is throttled if the tick delay that its own load does not explain exceeds delayShareFactor times the tickDelayShare
	// of its site, plus sustainedDelayMargin. A backlog of writes, here or at a neighbor, lowers that margin in either window.
	delayShareFactor           = 2
	backlogDelayMargin         = 0.08
	neighborBacklogDelayMargin = 0.15
	sustainedDelayMargin       = 0.2
	// recoveryDelayMargin is the excess over the site's tickDelayShare that renews a verdict.
	recoveryDelayMargin = 0.04
	// A node whose processorUsage is at least fairUsageRatio times that of its site gets as much CPU time as the others.
	fairUsageRatio = 0.75
	// With several processors, a throttled node can use as much as they do, because its other threads make up for its event loop.
	// Below maxSlowUsageRatio, a backlog with less than fairThroughputRatio times their throughput shows that, unless
	// they have one too. The burst that follows a partner's handover stays below minSlowLoopDelayShare.
	minSlowLoopDelayShare = 0.2
	maxSlowUsageRatio     = 1.25
	fairThroughputRatio   = 0.85
	// A node is also throttled if its stealShare exceeds minStealShare, and that of its site by stealMargin. It stays so
	// while its stealShare exceeds stealRecoveryRatio times that limit, and that of its site by half of the margin.
	minStealShare      = 0.5
	stealMargin        = 0.25
	stealRecoveryRatio = 0.7
	// peakDelayDecayTime is the time constant of throttlingMonitor.peakDelayShare.
	peakDelayDecayTime = 10 * time.Second
)

// processorLoad describes the CPU time of a node over a window.
type processorLoad struct {
	// tickDelayShare is the fraction of the time in which a tick was overdue.
	tickDelayShare float64
	// pauseShare is the part of tickDelayShare in which no thread of the process can have run. Heartbeats omit it.
	pauseShare float64
	// processorUsage is the CPU time of the process, in processors.
	processorUsage float64
	// delayedUsage is that usage while a tick was overdue. Heartbeats omit it.
	delayedUsage float64
	// stealShare, throughput and hasBacklog are those of the latest Load. hasBacklog includes refusals.
	stealShare, throughput float64
	hasBacklog             bool
}

// tickSample covers the interval from one tick to the next, which ran at endedAt.
type tickSample struct {
	endedAt                        env.Instant
	duration, delay, processorTime time.Duration
}

// throttlingMonitor decides whether this node gets less CPU time than it needs, and less than the others of its site. Its ticks
// are late whether a host, a quota or another process withholds that time. Its own load delays them too, but then the
// process uses as much CPU time as its partners, and would only overload them with its roles. A guest counts steal time as
// CPU time, and its many short pauses hardly delay a tick, so that time is compared too.
type throttlingMonitor struct {
	// samples ended within timing.LongThrottlingWindow. processorTime is the reading at tickAt, the latest tick.
	samples       []tickSample
	tickAt        env.Instant
	processorTime time.Duration
	// recent and sustained cover timing.ShortThrottlingWindow and timing.LongThrottlingWindow.
	recent, sustained processorLoad
	// peakDelayShare is the decaying maximum of sustained.tickDelayShare.
	peakDelayShare float64

	// belowMarginAt is the last update at which the excess delay did not exceed sustainedDelayMargin.
	belowMarginAt env.Instant

	isThrottled bool
	// exceededAt is when the tick delay last exceeded its limit. The verdict lasts for holdDuration after it.
	exceededAt   env.Instant
	holdDuration time.Duration
}

func (m *throttlingMonitor) recordTick(now env.Instant, load Load) {
	if m.tickAt != 0 {
		duration := now.Sub(m.tickAt)
		m.samples = slices.DeleteFunc(m.samples, func(s tickSample) bool { return now.Sub(s.endedAt) >= timing.LongThrottlingWindow })
		m.samples = append(m.samples, tickSample{now, duration, max(load.TickDelay, 0), load.ProcessorTime - m.processorTime})
		m.recent, m.sustained = m.measureLoad(now, timing.ShortThrottlingWindow), m.measureLoad(now, timing.LongThrottlingWindow)
		m.recent.throughput, m.recent.hasBacklog = load.Throughput, load.HasBacklog || load.IsShedding
		m.recent.stealShare = load.StealShare
		m.sustained.throughput, m.sustained.hasBacklog = m.recent.throughput, m.recent.hasBacklog
		m.peakDelayShare = max(m.peakDelayShare*(1-duration.Seconds()/peakDelayDecayTime.Seconds()), m.sustained.tickDelayShare)
	}
	m.tickAt, m.processorTime = now, load.ProcessorTime
}

// measureLoad omits the sample with the longest delay, so that one pause of any duration has no effect.
func (m *throttlingMonitor) measureLoad(now env.Instant, window time.Duration) processorLoad {
	var total, longest tickSample
	var pauseDuration time.Duration
	var delayedSeconds float64 // CPU time while a tick was overdue.
	for _, sample := range m.samples {
		if now.Sub(sample.endedAt) >= window {
			continue
		}
		if sample.delay > longest.delay {
			sample, longest = longest, sample
		}
		total.duration += sample.duration
		total.delay += sample.delay
		total.processorTime += sample.processorTime
		if sample.delay > 0 {
			delayedSeconds += sample.processorTime.Seconds() * sample.delay.Seconds() / sample.duration.Seconds()
		}
		pauseDuration += max(sample.delay-sample.processorTime, 0)
	}
	if total.duration == 0 {
		return processorLoad{}
	}
	// The few samples after a start or a long pause must not represent the whole window.
	span := max(total.duration, window/2).Seconds()
	return processorLoad{
		tickDelayShare: total.delay.Seconds() / span,
		pauseShare:     pauseDuration.Seconds() / span,
		processorUsage: total.processorTime.Seconds() / total.duration.Seconds(),
		delayedUsage:   delayedSeconds / max(total.delay, 1).Seconds(),
	}
}

// getAnnouncedLoad returns the processorLoad with which the peers compare themselves.
func (m *throttlingMonitor) getAnnouncedLoad() processorLoad {
	load := m.recent
	load.tickDelayShare = max(load.tickDelayShare, m.peakDelayShare)
	return load
}

// computeSiteLoad returns the medians of partnerLoads, which must not be empty. Of two middle values it takes that of the node
// with more CPU time, so that two throttled nodes do not hide each other.
func computeSiteLoad(partnerLoads []processorLoad) processorLoad {
	var delayShares, usages, stealShares, throughputs []float64
	backlogCount := 0
	for _, load := range partnerLoads {
		delayShares, usages = append(delayShares, load.tickDelayShare), append(usages, load.processorUsage)
		stealShares, throughputs = append(stealShares, load.stealShare), append(throughputs, load.throughput)
		if load.hasBacklog {
			backlogCount++
		}
	}
	slices.Sort(delayShares)
	slices.Sort(usages)
	slices.Sort(stealShares)
	slices.Sort(throughputs)
	lower, upper := (len(partnerLoads)-1)/2, len(partnerLoads)/2
	return processorLoad{
		tickDelayShare: delayShares[lower], processorUsage: usages[upper], stealShare: stealShares[lower],
		throughput: throughputs[upper], hasBacklog: backlogCount > upper,
	}
}

// updateVerdict compares this node with partnerLoads, those of the nodes that could take over its roles. hasNeighborBacklog says
// that a neighbor has a backlog of writes, which may wait for this node's vote. hasSlowPartner says that a node of this site
// has handed over, which can explain the backlog of this one.
func (m *throttlingMonitor) updateVerdict(now env.Instant, partnerLoads []processorLoad, hasNeighborBacklog, hasSlowPartner bool) {
	margin := math.Inf(1)
	switch {
	case hasSlowPartner && (m.recent.hasBacklog || hasNeighborBacklog):
		margin = sustainedDelayMargin
	case m.recent.hasBacklog:
		margin = backlogDelayMargin
	case hasNeighborBacklog:
		margin = neighborBacklogDelayMargin
	}
	if len(partnerLoads) > 0 {
		site := computeSiteLoad(partnerLoads)
		excessDelay := max(m.recent.computeExcessDelay(site), m.sustained.computeExcessDelay(site))
		stealLimit := max(minStealShare, site.stealShare+stealMargin)
		if m.sustained.computeExcessDelay(site) <= sustainedDelayMargin {
			m.belowMarginAt = now
		}
		switch {
		case m.isThrottled:
			// A node without roles has no queue and needs little CPU time, so only its ticks and its steal time show that the cause remains.
			if m.sustained.tickDelayShare > site.tickDelayShare+recoveryDelayMargin ||
				m.recent.stealShare > max(stealRecoveryRatio*stealLimit, site.stealShare+stealMargin/2) {
				m.exceededAt = now
			}
		case excessDelay > margin, m.recent.stealShare > stealLimit:
			m.startVerdict(now, timing.MinBacklogThrottlingHold)
		case now.Sub(m.belowMarginAt) >= timing.ShortThrottlingWindow/2: // Jitter that has just begun needs this time to reach the partners.
			m.startVerdict(now, timing.SlownessWindow)
		}
	} else {
		m.belowMarginAt = now
	}
	if m.isThrottled && now.Sub(m.exceededAt) >= m.holdDuration {
		// The peak came from this node's fault, which has ended. It would prevent the verdict of a partner.
		m.isThrottled, m.peakDelayShare = false, m.sustained.tickDelayShare
	}
}

func (m *throttlingMonitor) startVerdict(now env.Instant, minHold time.Duration) {
	m.holdDuration = max(computeNextHold(m.holdDuration, now.Sub(m.exceededAt), timing.MaxThrottlingHold), minHold)
	m.isThrottled, m.exceededAt = true, now
}

// computeExcessDelay returns the share of tick delay that neither the node's own load nor the jitter of its site explains.
func (l processorLoad) computeExcessDelay(site processorLoad) float64 {
	delayShare := l.pauseShare
	completesLess := l.hasBacklog && !site.hasBacklog && l.throughput < fairThroughputRatio*site.throughput
	hasSlowLoop := completesLess && l.tickDelayShare > minSlowLoopDelayShare && l.delayedUsage < maxSlowUsageRatio*site.processorUsage
	if hasSlowLoop || l.processorUsage < fairUsageRatio*site.processorUsage {
		delayShare = l.tickDelayShare
	}
	return delayShare - delayShareFactor*site.tickDelayShare
}
