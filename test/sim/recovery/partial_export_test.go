package recovery

import (
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

var partialShardPattern = regexp.MustCompile(`shard=(\d+) is exported only in part(.*)`)

// logRange describes the log of one replica at a disaster.
type logRange struct {
	replicaLocation
	first, last base.LogIndex
	isLogOnly   bool
}

func TestExportWithoutCurrentReplicaNamesItsShard(t *testing.T) {
	counts := runChild(t, 1, "-script=export-without-current-replica").Counts
	assert.Equal(t, 1, counts["shard that is exported in part"])
	assert.Positive(t, counts["conflict unproven"])
	assert.Zero(t, counts["reconciled transaction"])
}

// exportWithoutCurrentReplica acknowledges writes on the new leader of a switchover and a log-only third voter, whose log starts
// after that of the cut off learner. The disaster destroys the leader's disk.
func (s *scenario) exportWithoutCurrentReplica() {
	s.waitForReplicas()
	s.waitForMoves()
	o, layout := s.startOutage(), s.GetLayout(0)
	o.lostDisk, o.primarySite = layout[topology.SlotSecondaryVoter], o.primarySite.GetOther()
	for _, p := range s.GetNodes() { // With less than an eighth of its disk free, a third voter copies no data.
		p.DiskUsage.TotalSize, p.DiskUsage.FreeSize = 10<<30, 1<<30
	}
	o.blockNodes(layout[topology.SlotLearner:], s.GetNodes())
	s.RunFor(500 * time.Millisecond)
	s.requireSuccess(s.runCommand("dr", "switchover", "--no-wait", "--to", sim.SiteNames[o.primarySite]), nil)
	s.WaitUntil("the new leader", time.Minute, func() bool { return s.FindLeader(0) == o.lostDisk })
	s.RunFor(10 * time.Second)
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(8 * time.Second)
	o.stopTraffic()
	o.isDuringSwitchover, o.mayLackLease = true, true
	s.promoteAfterOutage(o)
	s.finishRecovery()
	s.checkMissingWrites()
}

// listLogRanges returns the logs of the running nodes of site.
func (s *scenario) listLogRanges(site base.SiteID) (logs []logRange) {
	for _, p := range s.GetSiteNodes(site) {
		for shard := range base.ShardID(s.Options.ShardCount) {
			if group := p.GetGroup(shard); group != nil {
				logs = append(logs, logRange{replicaLocation{shard, p}, group.GetFirstIndex(), group.GetLastID().Index, group.IsLogOnly()})
			}
		}
	}
	return logs
}

// findPartialShards returns the shards in which a log-only replica has entries that no replica with data has, except on lostDisk.
// Only the keys before such an entry decide what it wrote, so an export may be unable to prove that.
func findPartialShards(logs []logRange, lostDisk *sim.Process) map[base.ShardID]bool {
	shards := map[base.ShardID]bool{}
	for _, log := range logs {
		isContinued := func(other logRange) bool {
			return other.shard == log.shard && other.process != lostDisk && !other.isLogOnly && other.last+1 >= log.first
		}
		if lostDisk != nil && log.process != lostDisk && log.isLogOnly && !slices.ContainsFunc(logs, isContinued) {
			shards[log.shard] = true
		}
	}
	return shards
}

// checkPartialShards verifies that `dr reconcile` has failed only for predicted shards, and returns those that it names. The value
// is unset if the export is only unproven, and must still have every key.
func (s *scenario) checkPartialShards(result commandResult) map[base.ShardID]bool {
	shards := map[base.ShardID]bool{}
	for _, match := range partialShardPattern.FindAllStringSubmatch(result.stderr, -1) {
		number, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
		shard := base.ShardID(number)
		isPartial, isPredicted := s.promotion.partialShards[shard]
		if shards[shard] = isPartial; !isPredicted && s.mayLackParts(shard, commandResult{stderr: match[2]}) {
			s.promotion.partialShards[shard], isPredicted = false, true
			s.counts["shard with merged parts"]++
		}
		if !isPredicted || result.exitCode != 1 {
			s.Failf("unpredicted partial export of shard=%d, expected exit code=1 for %v at most: %s", number, s.promotion.partialShards, result)
		}
		s.counts["shard that is exported in part"]++
	}
	if len(shards) == 0 {
		s.requireSuccess(result, nil)
	}
	return shards
}
