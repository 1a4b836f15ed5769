package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/test/sim"
)

// stepCount is the number of random steps of a seed.
const stepCount = 20

// scenario is one seed. The model outlives a cluster, because a restore may replace that.
type scenario struct {
	*sim.Cluster
	bridge *bridge
	digest *xxhash.Digest
	counts map[string]int

	remainingStepCount int
	bothSitesRate      float64
	expiryRate         float64
	accounts           []*account
	chains             []*backupChain
	// pastTimes are times at which the cluster was taking snapshots, and only clients changed keys.
	pastTimes []time.Duration
	// snapshotTimes has the time of the newest published snapshot at each of pastTimes.
	snapshotTimes map[time.Duration]time.Duration
	// historyStartedAt is the time of the last command that expires all earlier snapshots of a shard.
	historyStartedAt time.Duration
	// lastReplicatedSnapshotAt is the time of the newest snapshot that a node of the last promotion knew.
	lastReplicatedSnapshotAt time.Duration
	// changedAt is the time of the last command that changed keys.
	changedAt time.Duration
	// commandStartedAt is the start of the last command.
	commandStartedAt time.Duration
	// restartsEndAt is the time by which each node that a command's fault has stopped serves again.
	restartsEndAt time.Duration
	// promotion is the last one of this cluster, or nil.
	promotion     *promotion
	areWritesHeld bool
	isClusterLost bool
	// primaryShards is the result of listPrimaryShards that has held before each run of the last forced recovery.
	primaryShards []base.ShardID
	// nextSteps precede the next random step.
	nextSteps []func()
	storeModel
	tokenModel
	replicaModel
	ledgerModel
}

// step is an action of the operator or of the clients. No call is in progress before or after it.
type step struct {
	weight    int
	isEnabled bool
	run       func()
}

func runScenario(seed uint64) seedResult {
	s := &scenario{digest: xxhash.New(), counts: map[string]int{"seed": 1}, remainingStepCount: stepCount}
	s.bridge, s.snapshotTimes = &bridge{serials: map[string]int{}}, map[time.Duration]time.Duration{}
	for _, tag := range []string{"a0", "a1", "a2", "b0", "b1", "b2"} {
		s.accounts = append(s.accounts, &account{prefix: "{" + tag + "}/", history: []revision{{state: makeState(nil)}}})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	s.bothSitesRate = []float64{0, 0.1, 0.3, 0.3}[random.IntN(4)]
	s.expiryRate = []float64{0, 0.1, 0.3}[random.IntN(3)]
	s.nextSteps = [][]func(){nil, {s.takeFullBackup, s.loseCluster}, {s.runDisaster, s.finishRecovery}, {s.runMajorityLoss}}[random.IntN(4)]
	if random.IntN(2) == 0 {
		s.nextSteps = append(s.nextSteps, s.switchSites)
	}
	firstCluster := s.drawFirstCluster(random)
	if s.usesLedgers = *scriptName == crashScript || *scriptName == "" && *ledgerShare > rand.New(rand.NewPCG(seed, 1)).Float64(); s.usesLedgers {
		s.counts["seed with ledgers"]++
	}
	for s.Cluster == nil || s.isClusterLost {
		options := sim.DrawOptions(random.Uint64())
		options.Settings.HistoryRetention = []time.Duration{10 * time.Second, time.Hour, time.Hour}[random.IntN(3)]
		if *scriptName != "" {
			setScriptOptions(*scriptName, &options)
		} else if s.Cluster == nil {
			options.Versions, options.NodeCount = firstCluster.Versions, cmp.Or(firstCluster.NodeCount, options.NodeCount)
		}
		if *printsLog {
			options.Log = os.Stderr
		}
		if _, err := sim.Run(options, s.runCluster); err != nil {
			return seedResult{Error: fmt.Sprintf("seed=%d: cluster %v", seed, err)}
		}
	}
	for name, count := range s.Counts {
		if strings.HasPrefix(name, "bank: ") {
			s.counts[name] += count
		}
	}
	return seedResult{Digest: s.digest.Sum64(), Counts: s.counts}
}

// drawFirstCluster sometimes chooses first steps that need another cluster than sim.DrawOptions gives, and returns its options.
func (s *scenario) drawFirstCluster(random *rand.Rand) (options sim.Options) {
	for _, a := range s.accounts {
		a.sendsTokens = random.IntN(3) > 0
	}
	switch random.IntN(10) {
	case 0:
		options.Versions = version.Range{Min: version.V4, Max: version.V4}
		s.nextSteps = slices.Insert(s.nextSteps, 0, s.upgradeProcesses, []func(){s.finalizeUpgrade, s.finalizeByPromotion}[random.IntN(2)], s.finishRecovery)
	case 1:
		options.NodeCount, s.nextSteps = lateNodeSiteSize, []func(){s.promoteWithoutShard}
	}
	return options
}

// runCluster runs steps until none remains, or one destroys the cluster.
func (s *scenario) runCluster(c *sim.Cluster) {
	previous := s.Cluster
	s.Cluster, s.bridge.cluster = c, c
	s.promotion, s.areWritesHeld, s.isClusterLost = nil, false, false
	s.storeModel = storeModel{mayBeKept: map[*disk.Memory]bool{}, isFenced: map[*disk.Memory]bool{}}
	s.tokenModel = tokenModel{firstTokens: map[*transaction]recoverytoken.Token{}}
	s.replicaModel, s.restartsEndAt, s.wasListed = makeReplicaModel(), 0, map[string]bool{}
	if previous != nil {
		s.replaceCluster(previous)
	}
	s.WaitUntilSettled()
	s.runTraffic()
	if *scriptName != "" {
		scripts[*scriptName](s)
		return
	}
	for s.remainingStepCount > 0 && !s.isClusterLost {
		if len(s.nextSteps) == 0 {
			s.remainingStepCount--
			s.nextSteps = append(s.nextSteps, s.drawStep())
		}
		runStep := s.nextSteps[0]
		s.nextSteps = s.nextSteps[1:]
		runStep()
		s.checkMissingWrites()
	}
	if s.isClusterLost {
		return
	}
	s.finishRecovery()
	s.retryTransactions()
	s.waitForReplicas()
	s.checkExpiryProgress()
	s.checkAccounts("the last step", s.GetTime(), nil)
	s.Bank.CheckConvergence()
}

func (s *scenario) drawStep() func() {
	p, hasBackup, hasBothSites := s.promotion, len(s.chains) > 0, s.hasBothSites()
	var choices []func()
	for _, candidate := range []step{
		{4, true, s.runTraffic},
		{4, !s.areWritesHeld, s.retryTransactions},
		{2, true, s.skipTime},
		{1, true, s.takeFullBackup},
		{5, !hasBackup || s.chains[len(s.chains)-1].generation != s.GetTopology().Generation, s.takeFullBackup},
		{3, hasBackup, s.takeIncrementalBackup},
		{3, hasBackup && !s.areWritesHeld, s.restoreInPlace},
		{1, hasBackup && s.DrawChance(0.5), s.loseCluster},
		{2, !s.areWritesHeld, s.revertKeys},
		{2, !s.areWritesHeld && !s.usesLedgers, s.rewindPartOfTag},
		{1, !s.areWritesHeld && s.hasLedgers(), s.revertPartOfLedger},
		{2, !s.areWritesHeld && s.hasLedgers(), s.revertOneLedger},
		{8, !s.areWritesHeld && p != nil && p.hasAttemptConflict, s.resolveTransfers},
		{1, true, s.salvageShard},
		{1, true, s.failReadsBriefly},
		{1, hasBothSites, s.switchSites},
		{1, hasBothSites, s.replaceFailedNode},
		{1, hasBothSites && s.Options.NodeCount > 2 && !s.areWritesHeld, s.removeLastSecondaryCopy},
		{4, hasBothSites, s.runMajorityLoss},
		{2, hasBothSites && slices.ContainsFunc(s.GetNodes(), hasQuarantinedStore), s.purgeStores},
		{6, hasBothSites && !s.areWritesHeld, s.runDisaster},
		{3, hasBothSites, s.interruptSwitchover},
		{2, p != nil && !p.isApplied && len(p.lost) > 0, s.interruptApply},
		{3, p != nil && !p.isExported, s.exportDroppedWrites},
		{4, s.canRegenerateExport(), s.regenerateRemovalExport},
		{1, p != nil, s.applyExports},
		{4, p != nil && !p.isApplied, s.applyExports},
		{3, s.areWritesHeld, s.resumeWrites},
		{4, !hasBothSites, s.rejoinSite},
	} {
		if candidate.isEnabled {
			choices = append(choices, slices.Repeat([]func(){candidate.run}, candidate.weight)...)
		}
	}
	return sim.DrawItem(s.Cluster, choices)
}

func (s *scenario) loseCluster() { s.isClusterLost = true }

func (s *scenario) hasBothSites() bool { return s.promotion == nil || s.promotion.isRejoined }

func (s *scenario) getPrimarySite() base.SiteID { return s.GetTopology().PrimarySite }

// recordEvent adds a line to the digest and to the log.
func (s *scenario) recordEvent(format string, arguments ...any) {
	fmt.Fprint(s.digest, s.GetTime(), fmt.Sprintf(format, arguments...))
	s.Logf(format, arguments...)
}

func (s *scenario) runCommand(arguments ...string) commandResult {
	s.recordEvent("COMMAND twinkv %s", strings.Join(arguments, " "))
	s.commandStartedAt = s.GetTime()
	if s.promotion != nil && (arguments[0] == "restore" || arguments[0] == "revert") {
		s.promotion.recordRewind(arguments)
	}
	if slices.Contains(arguments, "apply") && !slices.Contains(arguments, "--dry-run") {
		s.Bank.PermitReapplication()
	}
	if s.bridge.jobPartSize = sim.DrawItem(s.Cluster, []int{0, 4 << 10, 16 << 10}); arguments[0] == "dr" {
		s.bridge.jobPartSize = min(s.bridge.jobPartSize, 1<<10) // A transaction of four writes and request IDs is then a job.
	}
	result := s.bridge.runCommand(arguments...)
	s.recordEvent("EXIT %d", result.exitCode)
	s.Logf("OUTPUT %s", result)
	return result
}

// requireSuccess decodes the output of a command into output, unless that is nil.
func (s *scenario) requireSuccess(result commandResult, output any) {
	if result.exitCode != 0 {
		s.Failf("unpredicted refusal: %s", result)
	}
	if output != nil {
		s.decodeJSON(result.stdout, output)
	}
}

func (s *scenario) decodeJSON(text string, output any) {
	if err := json.Unmarshal([]byte(text), output); err != nil {
		s.Failf("decode %q: %v", text, err)
	}
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

func convertTime(wallTime time.Time) time.Duration { return wallTime.Sub(sim.StartTime) }

func formatTime(at time.Duration) string { return sim.StartTime.Add(at).Format(time.RFC3339Nano) }

func (s *scenario) runTraffic() {
	stopTraffic, startedAt := s.startTraffic(), s.GetWallTime()
	s.PollUntil("a new snapshot", time.Minute, func() bool {
		coordinator := s.FindLeader(command.CoordinatorShard)
		return coordinator != nil && coordinator.GetNode().GetSnapshotCatalog().GetNewest().GetTime().After(startedAt)
	})
	s.RunFor(s.DrawDuration(0, time.Second))
	s.pastTimes, s.snapshotTimes[s.GetTime()] = append(s.pastTimes, s.GetTime()), s.findSnapshotTime(s.GetTime())
	s.RunFor(s.DrawDuration(0, time.Second))
	stopTraffic()
	s.waitForCalls()
}

// skipTime lets 36 minutes to 3 hours pass, which costs no events while all processes are paused. A shard counts at most
// 60 s between two writes towards the expiry of request IDs, so the pause has many parts, with writes between them.
func (s *scenario) skipTime() {
	const partCount = 36
	partDuration := sim.DrawItem(s.Cluster, []time.Duration{time.Minute, 5 * time.Minute})
	s.recordEvent("SKIP %s", partCount*partDuration)
	for range partCount {
		for _, p := range s.Processes {
			p.Pause()
		}
		s.RunFor(partDuration)
		for _, p := range s.Processes {
			p.Resume()
		}
		s.sendRejectedWrites()
	}
	s.RunFor(time.Duration(1+s.Options.ShardCount) * time.Second) // A node deletes the expired history of one shard a second.
}

// sendRejectedWrites commits an entry that changes no key in the shard of each account, unless writes are held.
func (s *scenario) sendRejectedWrites() {
	for _, a := range s.accounts {
		if !s.areWritesHeld {
			key := []byte(a.prefix) // It is absent, so the write is rejected.
			encoded := command.AppendCommand(nil, &command.Command{
				Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}},
			})
			s.startCall(a, &call{request: command.Request{Command: encoded}, handleResponse: func(*command.Response) {}})
		}
	}
	s.waitForCalls()
}

// waitForReplicas waits for sync, and verifies that all replicas are equal.
func (s *scenario) waitForReplicas() {
	s.WaitUntilSettled()
	s.CheckReplicas()
	for _, a := range s.accounts {
		a.replicatedIndex, a.protectedIndex = len(a.history)-1, len(a.history)-1
	}
}

// waitForMoves waits for a status, from after the call, in which no replica is being moved or rebuilt.
func (s *scenario) waitForMoves() {
	startedAt := s.GetWallTime()
	s.PollUntil("the end of all moves", 5*time.Minute, func() bool {
		return s.IsSettled() && s.GetSummary().GetUnsettledShardCount() == 0 && s.GetSummary().GetObservedAt().AsTime().After(startedAt)
	})
}

func (s *scenario) switchSites() {
	s.WaitUntilSettled()
	stopTraffic := s.startTraffic()
	s.requireSuccess(s.runWithSignals("dr", "switchover", "--to", sim.SiteNames[s.getPrimarySite().GetOther()]), nil)
	stopTraffic()
	s.waitForCalls()
	s.checkAccounts("a switchover", s.GetTime(), nil)
	s.counts["switchover"]++
}
