package sim

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// maxStatusStaleness is the bound of I13: each claim about a shard, a node, the link or the mode was true at
	// some instant from this long before the request until the response. It is 2.5 s for the timers (a peer's
	// timeout of at most 1.4 s, a report interval of 0.25 s, and a report's validity of 0.75 s), plus 2.5 s for
	// frames that the network retransmits.
	maxStatusStaleness    = 5 * time.Second
	statusSampleInterval  = 20 * time.Millisecond
	statusRequestInterval = 200 * time.Millisecond
)

// statusSample is the real state of the cluster at one instant.
type statusSample struct {
	isActive  [maxProcessCount + 1]bool // Indexed by node ID.
	isSending [base.SiteCount]bool      // Whether any route from the site to the other one is open.
	// stateID is the highest that any process has used in generation, which is the newest.
	generation base.Generation
	stateID    base.StateID
	leaders    []leaderSample
}

// leaderSample describes a leader that has committed in its term and is connected to a majority.
type leaderSample struct {
	generation               base.Generation
	shard                    base.ShardID
	isProtected, isConfirmed bool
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
	latest      *twinkvv1.Status
}

// RunWithStatusChecks runs scenario, and meanwhile checks I13 on the status of each storage node in turn.
func (c *Cluster) RunWithStatusChecks(scenario func(*Cluster)) {
	checker := &statusChecker{Cluster: c, peakIndexes: [base.SiteCount]map[*commitRecord]base.LogIndex{{}, {}}}
	checker.takeSamples()
	checker.requestStatuses(0)
	scenario(c)
	if c.IsSettled() { // A status that never claims anything would pass every other check.
		c.PollUntil("the status to show a safe cluster", convergenceTimeout, func() bool {
			return checker.latest.GetHeadline() == controlpb.HeadlineSafe && checker.latest.UnprotectedShardCount == 0
		})
	}
}

func (c *statusChecker) requestStatuses(requestCount int) {
	c.Schedule(statusRequestInterval, func() { c.requestStatuses(requestCount + 1) })
	p, windowStart := c.nodes[requestCount%len(c.nodes)], c.now-maxStatusStaleness
	p.Call(func() {
		p.GetNode().GetAgent().SubmitAdmin("simulation", &twinkvv1.GetStatusRequest{}, func(response proto.Message, err error) {
			if err == nil {
				c.latest = response.(*twinkvv1.Status)
				c.checkStatus(c.latest, c.samples[max(windowStart, 0)/statusSampleInterval:])
			}
		})
	})
}

func (p *Process) isActive() bool { return p.run != nil && !p.run.isPaused }

func (n *Network) isRouteOpen(from, to *Process) bool {
	return from.isActive() && to.isActive() && n.getRoute(from, to).blockCount == 0
}

func (c *statusChecker) takeSamples() {
	c.Schedule(statusSampleInterval, c.takeSamples)
	sample := statusSample{generation: c.generation, stateID: c.GetStateID()}
	for _, p := range c.Processes {
		sample.isActive[p.Spec.ID] = p.isActive()
		sample.isSending[p.Spec.Site] = sample.isSending[p.Spec.Site] || slices.ContainsFunc(c.Processes, func(other *Process) bool {
			return other.Spec.Site != p.Spec.Site && c.Network.isRouteOpen(p, other)
		})
		for shard := range base.ShardID(c.Options.ShardCount) {
			if leader, isServing := c.sampleLeader(p, shard); isServing {
				sample.leaders = append(sample.leaders, leader)
			}
		}
	}
	c.samples = append(c.samples, sample)
}

func (c *statusChecker) sampleLeader(p *Process, shard base.ShardID) (sample leaderSample, isServing bool) {
	group := p.GetGroup(shard)
	isConnected := func(member raft.Member) bool {
		other := c.GetProcess(member.ID.GetNode())
		return c.Network.isRouteOpen(p, other) && c.Network.isRouteOpen(other, p) &&
			other.GetNode() != nil && other.GetNode().GetIdentity().Store == member.ID.GetStore()
	}
	if group == nil || !group.HasCommittedInTerm() || !hasMajority(group.GetConfig(), isConnected) {
		return sample, false
	}
	config, remoteSite := group.GetConfig(), p.Spec.Site.GetOther()
	sample = leaderSample{generation: p.GetNode().GetIdentity().Generation, shard: shard, isProtected: true}
	for _, member := range config.Members {
		isSurvivor := func(other raft.Member) bool { return other.ID != member.ID && isConnected(other) }
		sample.isProtected = sample.isProtected && hasMajority(config, isSurvivor)
		sample.isConfirmed = sample.isConfirmed || member.Site == remoteSite && isConnected(member)
	}
	record, commit := c.getCommitRecord(shard, group.GetTerm()), group.GetCommitIndex()
	var heldIndex base.LogIndex
	for _, other := range c.nodes {
		if other.Spec.Site == remoteSite {
			heldIndex = max(heldIndex, other.findHeldIndex(shard, record))
		}
	}
	peakIndex := max(c.peakIndexes[remoteSite][record], heldIndex)
	c.peakIndexes[remoteSite][record] = peakIndex
	sample.missingCount, sample.unsentCount = uint64(commit-min(commit, heldIndex)), uint64(commit-min(commit, peakIndex))
	return sample, true
}

// findHeldIndex returns the highest entry of record that the process holds, on its disk if it is down.
func (p *Process) findHeldIndex(shard base.ShardID, record *commitRecord) base.LogIndex {
	group := p.GetGroup(shard)
	if !p.IsRunning() {
		group = p.InspectDisk().recoverGroup(shard)
	}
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

func (c *statusChecker) checkStatus(status *twinkvv1.Status, window []statusSample) {
	requireClaim := func(claim string, isClaimed bool, holds func(statusSample) bool) {
		if isClaimed && !slices.ContainsFunc(window, holds) {
			c.Failf("I13: the status claims that %s, which has been false for %s: %v", claim, maxStatusStaleness, status)
		}
	}
	if status.Stale {
		c.checkStaleStatus(status)
		return
	}
	c.counts["status with severity "+status.Severity]++
	isSync := status.Mode == base.ModeSync.String()
	requireClaim("the mode is sync", isSync, func(s statusSample) bool {
		return uint32(s.generation) != status.Generation || s.stateID <= base.StateID(status.StateId)
	})
	for site := range base.SiteCount {
		requireClaim("the link is up", status.Link.Up, func(s statusSample) bool { return s.isSending[site] })
	}
	for _, node := range status.Nodes {
		requireClaim(node.Name+" is up", node.Health == controlpb.HealthUp, func(s statusSample) bool { return s.isActive[node.Id] })
	}
	hasNoExposure := status.SingleSiteWriteCount != nil && *status.SingleSiteWriteCount == 0
	claimsSafety := status.Headline == controlpb.HeadlineSafe || status.Severity != controlpb.SeverityCritical
	if claimsSafety && (!isSync || !hasNoExposure) {
		c.Failf("I13: the headline or severity claims more than the figures: %v", status)
	}
	c.checkShardCounts(status, window)
}

func (c *statusChecker) checkStaleStatus(status *twinkvv1.Status) {
	c.counts["stale status"]++
	hasStateID := status.StateId != 0 || len(status.History) > 0 ||
		slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.StateId != 0 })
	hasMeasurement := status.SingleSiteWriteCount != nil || status.ServingShardCount > 0 || status.Link.Up
	if hasStateID || hasMeasurement || status.Severity != controlpb.SeverityUnknown {
		c.Failf("I13: a stale status makes a claim: %v", status)
	}
}

func (c *statusChecker) checkShardCounts(status *twinkvv1.Status, window []statusSample) {
	// bestSamples has the best value of each property, for each shard that was serving within the window.
	bestSamples := map[base.ShardID]leaderSample{}
	for _, sample := range window {
		for _, leader := range sample.leaders {
			if uint32(leader.generation) != status.Generation {
				continue
			}
			if best, isFound := bestSamples[leader.shard]; isFound {
				leader.isProtected, leader.isConfirmed = leader.isProtected || best.isProtected, leader.isConfirmed || best.isConfirmed
				leader.missingCount, leader.unsentCount = min(leader.missingCount, best.missingCount), min(leader.unsentCount, best.unsentCount)
			}
			bestSamples[leader.shard] = leader
		}
	}
	var protectedCount, confirmedCount uint32
	var singleSiteCount uint64
	for _, best := range bestSamples {
		if best.isProtected {
			protectedCount++
		}
		if best.isConfirmed {
			confirmedCount++
		}
		// While the secondary is cut off outside sync mode, the count is defined as the writes that never reached it.
		if status.Link.Up || status.Mode == base.ModeSync.String() {
			singleSiteCount += best.missingCount
		} else {
			singleSiteCount += best.unsentCount
		}
	}
	if len(bestSamples) < c.Options.ShardCount {
		singleSiteCount = math.MaxUint64
	}
	servingCount := status.ShardCount - status.UnavailableShardCount
	if int(servingCount) > len(bestSamples) || servingCount != status.ServingShardCount ||
		servingCount-status.UnprotectedShardCount > protectedCount || servingCount-status.UnconfirmedShardCount > confirmedCount {
		c.Failf("I13: within %s only %d shards were serving, %d protected and %d confirmed, but the status is: %v",
			maxStatusStaleness, len(bestSamples), protectedCount, confirmedCount, status)
	}
	if bound := status.SingleSiteWriteCount; bound != nil && *bound < singleSiteCount {
		c.Failf("I13: at least %d entries have been in one site for %s, but the status is: %v", singleSiteCount, maxStatusStaleness, status)
	}
}
