package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// MaxStatusStaleness is the bound of I13: each fact behind a claim (a leadership, a connection, the content
	// of a disk, the mode) held at some instant from this long before the request until the response.
	// It is 2.5 s for the timers (a peer's
	// timeout of at most 1.4 s, a report interval of 0.25 s, and a report's validity of 0.75 s), plus 2.5 s for
	// frames that the network retransmits.
	MaxStatusStaleness    = 5 * time.Second
	statusSampleInterval  = 20 * time.Millisecond
	statusRequestInterval = 200 * time.Millisecond
)

// statusSample is the real state of the cluster at one instant.
type statusSample struct {
	// stateID is the highest that any process has used in generation, which is the newest.
	generation base.Generation
	stateID    base.StateID
	leaders    []leaderSample
	lostLogs   []lostLogSample
}

// lostLogSample describes a shard's log on a disk at the instant before that disk was replaced.
type lostLogSample struct {
	record *commitRecord
	site   base.SiteID
	// missingCount is the number of entries of record that the disk did not hold.
	missingCount uint64
}

// leaderSample describes a leader that has committed in its term.
type leaderSample struct {
	generation base.Generation
	shard      base.ShardID
	process    *Process
	config     *raft.Config
	record     *commitRecord
	// missingCount is the number of its committed entries that the other site does not hold now, and
	// unsentCount the number that the other site has never held.
	missingCount, unsentCount uint64
}

// statusChecker compares statuses with the processes, routes and replicas themselves. It reads none of the
// state from which a status is computed, such as a failure detector or a leader's match indexes.
type statusChecker struct {
	*Cluster
	samples []statusSample // One for each statusSampleInterval since time zero.
	// peakIndexes has the highest committed index that each site has ever held.
	peakIndexes [base.SiteCount]map[*commitRecord]base.LogIndex
	// lostEntries has the entries that a site's disk held uncommitted when it was lost. They may still commit.
	lostEntries [base.SiteCount]map[*commitRecord][]raft.EntryID
	// runningAt has the last time that a process ran with each store.
	runningAt map[base.StoreID]time.Duration
	latest    *twinkvv1.Status
}

// RunWithStatusChecks runs scenario, and meanwhile checks I13 on the status of each storage node in turn.
func (c *Cluster) RunWithStatusChecks(scenario func(*Cluster)) {
	checker := &statusChecker{
		Cluster: c, runningAt: map[base.StoreID]time.Duration{},
		peakIndexes: [base.SiteCount]map[*commitRecord]base.LogIndex{{}, {}},
		lostEntries: [base.SiteCount]map[*commitRecord][]raft.EntryID{{}, {}},
	}
	checker.takeSamples()
	c.observeLeader = checker.sampleProcess
	c.observeDiskLoss = checker.sampleLostDisk
	checker.requestStatuses(0)
	scenario(c)
	if c.IsSettled() { // A status that never claims anything would pass every other check.
		if len(losses.ListOpen(c.GetSummary())) > 0 {
			c.RunAdmin(&twinkvv1.AcceptLossRequest{ConfirmDataLoss: ClusterName, Reason: "the scenario applies no export", DiscardRemovedWrites: true})
		}
		c.PollUntil("the status to show a safe cluster", convergenceTimeout, func() bool {
			return strings.HasPrefix(checker.latest.GetHeadline(), controlpb.HeadlineSafe) && checker.latest.UnprotectedShardCount == 0
		})
	}
}

func (c *statusChecker) requestStatuses(requestCount int) {
	c.Schedule(statusRequestInterval, func() { c.requestStatuses(requestCount + 1) })
	p, windowStart := c.nodes[requestCount%len(c.nodes)], max(c.now-MaxStatusStaleness, time.Nanosecond)
	p.Call(func() {
		p.GetNode().GetAgent().SubmitAdmin("simulation", &twinkvv1.GetStatusRequest{}, func(response proto.Message, err error) {
			if err == nil {
				c.latest = response.(*twinkvv1.Status)
				c.checkStatus(c.latest, windowStart)
			}
		})
	})
}

func (n *Network) hasDeliveredSince(start time.Duration, from, to *Process) bool {
	route := n.GetRoute(from, to)
	return from == to || min(route.sentAt, route.deliveredAt) >= start
}

func (c *statusChecker) takeSamples() {
	c.Schedule(statusSampleInterval, c.takeSamples)
	c.samples = append(c.samples, c.takeSample())
}

func (c *statusChecker) takeSample() statusSample {
	sample := statusSample{generation: c.Generation, stateID: c.GetStateID()}
	for _, p := range c.nodes {
		if p.GetNode() == nil {
			continue
		}
		c.runningAt[p.GetNode().GetIdentity().Store] = c.now
		sample.leaders = c.mergeLeaders(sample.leaders, p)
	}
	return sample
}

// sampleProcess merges the leaderships of p into the latest sample. A leadership may begin and end between two
// samples, and so may an interval without lag.
func (c *statusChecker) sampleProcess(p *Process) {
	latest := &c.samples[len(c.samples)-1]
	latest.leaders = c.mergeLeaders(latest.leaders, p)
}

// sampleLostDisk adds the logs on the disk of p to the latest sample. A leaderSample covers a disk only while the
// shard has a leader, so it misses one that is lost between an election and the next sample.
func (c *statusChecker) sampleLostDisk(p *Process) {
	latest := &c.samples[len(c.samples)-1]
	for scope, record := range c.Commits { // Only minima are read, so the order has no effect.
		heldIndex, peaks := p.findHeldIndex(scope.shard, record), c.peakIndexes[p.Spec.Site]
		peaks[record] = max(peaks[record], heldIndex)
		latest.lostLogs = append(latest.lostLogs, lostLogSample{record, p.Spec.Site, uint64(record.index - heldIndex)})
		group, entries := p.findHeldGroup(scope.shard), c.lostEntries[p.Spec.Site]
		for index := record.index + 1; group != nil && index <= group.GetLastID().Index; index++ {
			if term, isKnown := group.GetEntryTerm(index); isKnown {
				entries[record] = append(entries[record], raft.EntryID{Index: index, Term: term})
			}
		}
	}
}

// mergeLeaders adds the leaderships of p. For one that leaders already has, it keeps the lower counts.
func (c *statusChecker) mergeLeaders(leaders []leaderSample, p *Process) []leaderSample {
	for shard := range base.ShardID(c.Options.ShardCount) {
		group := p.GetGroup(shard)
		if group == nil || !group.HasCommittedInTerm() {
			continue
		}
		index := slices.IndexFunc(leaders, func(known leaderSample) bool {
			return known.process == p && known.shard == shard && known.config == group.GetConfig()
		})
		if index < 0 {
			leaders = append(leaders, c.sampleLeader(p, shard))
		} else if known := &leaders[index]; known.missingCount > 0 {
			current := c.sampleLeader(p, shard)
			known.missingCount = min(known.missingCount, current.missingCount)
			known.unsentCount = min(known.unsentCount, current.unsentCount)
		}
	}
	return leaders
}

func (c *statusChecker) sampleLeader(p *Process, shard base.ShardID) leaderSample {
	group, remoteSite := p.GetGroup(shard), p.Spec.Site.GetOther()
	sample := leaderSample{generation: p.GetNode().GetIdentity().Generation, shard: shard, process: p, config: group.GetConfig()}
	record, commit := c.getCommitRecord(shard, group.GetTerm()), group.GetCommitIndex()
	sample.record = record
	var heldIndex base.LogIndex
	for _, other := range c.nodes {
		if other.Spec.Site == remoteSite {
			heldIndex = max(heldIndex, other.findHeldIndex(shard, record))
		}
	}
	peakIndex := max(c.peakIndexes[remoteSite][record], heldIndex)
	for _, entry := range c.lostEntries[remoteSite][record] {
		if entry.Index <= record.index && record.terms[entry.Index] == entry.Term {
			peakIndex = max(peakIndex, entry.Index)
		}
	}
	c.peakIndexes[remoteSite][record] = peakIndex
	sample.missingCount, sample.unsentCount = uint64(commit-min(commit, heldIndex)), uint64(commit-min(commit, peakIndex))
	return sample
}

// findHeldGroup returns the process's replica of shard, from its disk if it is down, or nil.
func (p *Process) findHeldGroup(shard base.ShardID) *raft.Group {
	if !p.IsRunning() {
		return p.InspectDisk().RecoverGroup(shard)
	}
	return p.GetGroup(shard)
}

// findHeldIndex returns the highest entry of record that the process holds, on its disk if it is down.
func (p *Process) findHeldIndex(shard base.ShardID, record *commitRecord) base.LogIndex {
	group := p.findHeldGroup(shard)
	if group == nil {
		return 0
	}
	index := min(group.GetLastID().Index, record.index)
	for ; index >= group.GetFirstIndex(); index-- {
		if term, _ := group.GetEntryTerm(index); term == record.terms[index] {
			break
		}
	}
	return index
}

func (c *statusChecker) checkStatus(status *twinkvv1.Status, windowStart time.Duration) {
	requireClaim := func(claim string, isClaimed, isTrue bool) {
		if isClaimed && !isTrue {
			c.Failf("I13: the status claims that %s, which has been false for %s: %v", claim, MaxStatusStaleness, status)
		}
	}
	if status.Stale {
		c.checkStaleStatus(status)
		return
	}
	c.Counts["status with severity "+status.Severity]++
	isSync := status.Mode == base.ModeSync.String()
	window := append(slices.Clone(c.samples[windowStart/statusSampleInterval:]), c.takeSample())
	requireClaim("the mode is sync", isSync, slices.ContainsFunc(window, func(s statusSample) bool {
		return uint32(s.generation) != status.Generation || s.stateID <= base.StateID(status.StateId)
	}))
	for site := range base.SiteID(base.SiteCount) {
		requireClaim("the link is up", status.Link.Up, slices.ContainsFunc(c.GetSite(site), func(from *Process) bool {
			isReached := func(to *Process) bool { return c.Network.hasDeliveredSince(windowStart, from, to) }
			return slices.ContainsFunc(c.GetSite(site.GetOther()), isReached)
		}))
	}
	for _, node := range status.Nodes {
		hasSent := slices.ContainsFunc(c.Network.routes[node.Id-1][:], func(r route) bool { return r.sentAt >= windowStart })
		requireClaim(node.Name+" is up", node.Health == controlpb.HealthUp, hasSent)
	}
	hasNoExposure := status.SingleSiteWriteCount != nil && *status.SingleSiteWriteCount == 0
	claimsSafety := strings.HasPrefix(status.Headline, controlpb.HeadlineSafe) || status.Severity != controlpb.SeverityCritical
	if claimsSafety && (!isSync || !hasNoExposure) {
		c.Failf("I13: the headline or severity claims more than the figures: %v", status)
	}
	c.checkShardCounts(status, c.findBestStates(base.Generation(status.Generation), window, windowStart))
}

func (c *statusChecker) checkStaleStatus(status *twinkvv1.Status) {
	c.Counts["stale status"]++
	hasStateID := status.StateId != 0 || len(status.History) > 0 ||
		slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.StateId != 0 })
	hasMeasurement := status.SingleSiteWriteCount != nil || status.UnreplicatedWriteCount != nil || status.ServingShardCount > 0 || status.Link.Up
	if hasStateID || hasMeasurement || status.Severity != controlpb.SeverityUnknown {
		c.Failf("I13: a stale status makes a claim: %v", status)
	}
}

// bestShardState has the best value that each property of a shard had within a window.
type bestShardState struct {
	isProtected, isConfirmed  bool
	missingCount, unsentCount uint64
}

// findBestStates omits the shards in which no leader was connected to a majority.
func (c *statusChecker) findBestStates(generation base.Generation, window []statusSample, start time.Duration) map[base.ShardID]bestShardState {
	states, isSeen := map[base.ShardID]bestShardState{}, map[leaderSample]bool{}
	var lostLogs []lostLogSample
	for _, sample := range window {
		lostLogs = append(lostLogs, sample.lostLogs...)
	}
	for index, sample := range window {
		if index > 0 && slices.Equal(sample.leaders, window[index-1].leaders) {
			continue
		}
		for _, leader := range sample.leaders {
			isConnected := func(member raft.Member) bool {
				other := c.GetProcess(member.ID.GetNode())
				return c.runningAt[member.ID.GetStore()] >= start &&
					c.Network.hasDeliveredSince(start, leader.process, other) && c.Network.hasDeliveredSince(start, other, leader.process)
			}
			if isSeen[leader] || leader.generation != generation || !hasMajority(leader.config, isConnected) {
				continue
			}
			isSeen[leader] = true
			best, isFound := states[leader.shard]
			if !isFound {
				best.missingCount, best.unsentCount = math.MaxUint64, math.MaxUint64
			}
			best.missingCount, best.unsentCount = min(best.missingCount, leader.missingCount), min(best.unsentCount, leader.unsentCount)
			for _, lost := range lostLogs {
				if lost.record == leader.record && lost.site != leader.process.Spec.Site {
					best.missingCount = min(best.missingCount, lost.missingCount)
					best.unsentCount = min(best.unsentCount, lost.missingCount)
				}
			}
			isProtected := c.hasConnectedSuccessor(leader, start)
			for _, member := range leader.config.Members {
				isSurvivor := func(other raft.Member) bool { return other.ID != member.ID && isConnected(other) }
				isProtected = isProtected && hasMajority(leader.config, isSurvivor)
				best.isConfirmed = best.isConfirmed || member.Site != leader.process.Spec.Site && isConnected(member)
			}
			best.isProtected = best.isProtected || isProtected
			states[leader.shard] = best
		}
	}
	return states
}

// hasConnectedSuccessor reports whether another voter has exchanged frames since start with a majority that omits leader.
func (c *statusChecker) hasConnectedSuccessor(leader leaderSample, start time.Duration) bool {
	return slices.ContainsFunc(leader.config.Members, func(successor raft.Member) bool {
		from := c.GetProcess(successor.ID.GetNode())
		return from != leader.process && !successor.IsLearner() && hasMajority(leader.config, func(voter raft.Member) bool {
			to := c.GetProcess(voter.ID.GetNode())
			return to != leader.process && c.Network.hasDeliveredSince(start, from, to) && c.Network.hasDeliveredSince(start, to, from)
		})
	})
}

func (c *statusChecker) checkShardCounts(status *twinkvv1.Status, bestStates map[base.ShardID]bestShardState) {
	var protectedCount, confirmedCount uint32
	var singleSiteCount, unreplicatedCount uint64
	for _, best := range bestStates {
		if best.isProtected {
			protectedCount++
		}
		if best.isConfirmed {
			confirmedCount++
		}
		singleSiteCount += best.missingCount
		unreplicatedCount += best.unsentCount
	}
	if len(bestStates) < c.Options.ShardCount {
		singleSiteCount, unreplicatedCount = math.MaxUint64, math.MaxUint64
	}
	servingCount := status.ShardCount - status.UnavailableShardCount
	if int(servingCount) > len(bestStates) || servingCount != status.ServingShardCount ||
		servingCount-status.UnprotectedShardCount > protectedCount || servingCount-status.UnconfirmedShardCount > confirmedCount {
		c.Failf("I13: within %s only %d shards were serving, %d protected and %d confirmed, but the status is: %v",
			MaxStatusStaleness, len(bestStates), protectedCount, confirmedCount, status)
	}
	if status.PromotionReady && confirmedCount < status.ShardCount {
		c.Failf("I13: within %s only %d shards were confirmed, but the status is ready for a promotion: %v",
			MaxStatusStaleness, confirmedCount, status)
	}
	if bound := status.SingleSiteWriteCount; bound != nil && *bound < singleSiteCount {
		c.Failf("I13: at least %d entries have been in one site for %s, but the status is: %v", singleSiteCount, MaxStatusStaleness, status)
	}
	if bound := status.UnreplicatedWriteCount; bound != nil && *bound < unreplicatedCount {
		c.Failf("I13: at least %d entries have not reached the other site for %s, but the status is: %v", unreplicatedCount, MaxStatusStaleness, status)
	}
}
