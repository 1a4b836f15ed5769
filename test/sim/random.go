package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// AvailabilityTimeout is how long after the last fault a shard may still refuse writes.
const AvailabilityTimeout = 12 * time.Second

// DrawOptions returns a small cluster whose size and settings depend on seed.
func DrawOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 1<<32))
	settings := topology.MakeDefaultSettings()
	settings.AsyncAfter = time.Duration(2+random.IntN(3)) * time.Second
	settings.RecoverAfter = time.Duration(1+random.IntN(2)) * time.Second
	settings.RepairAfter = []time.Duration{3 * time.Second, 10 * time.Second, 5 * time.Minute}[random.IntN(3)]
	// The budget is 0.7, 7 or 7,000 Mbit/s. Each link can carry the heaviest workload, which is 40 Mbit/s in sync.
	linkIndex := random.IntN(3)
	settings.LinkBitsPerSecond, settings.LinkBudgetPercent = []int64{7e7, 7e7, 1e10}[linkIndex], []int{1, 10, 70}[linkIndex]
	settings.HistoryRetention = []time.Duration{3 * time.Second, time.Hour}[seed%2]
	return Options{
		Seed: seed, NodeCount: []int{2, 3, 3, 3, 4}[random.IntN(5)], ShardCount: 1 + random.IntN(5),
		Settings: settings, CheckpointSize: 8 << 10 << random.IntN(3), MaxArchiveSize: []int64{0, 0, 2 << 10}[random.IntN(3)],
		LargeValueRate: 0.1 * float64(random.IntN(12)/11),
	}
}

// RunRandomScenario runs a workload under random faults, ends the faults and checks convergence.
func RunRandomScenario(c *Cluster) {
	if c.DrawChance(0.8) { // Otherwise the faults also hit the bootstrap.
		c.WaitUntilSettled()
	}
	c.StartClients(2+c.Random.IntN(5), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
	c.StartSnapshotClient(time.Second)
	c.StartExpiryClient(200 * time.Millisecond)
	c.StartBank()
	c.InjectFaults(c.ListFaults(), c.DrawDuration(10*time.Second, 40*time.Second))
	if c.DrawChance(0.2) {
		c.InjectFaults(c.ListFaults(), c.DrawDuration(10*time.Second, 40*time.Second))
	}
	c.ConfirmNoPromotion()
	c.ScheduleRequiredAsync()
	if c.DrawChance(0.7) { // An idle cluster must recover too.
		c.StopClients()
	}
	if c.DrawChance(0.5) {
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.checkAvailability(shard)
		}
	}
	c.ConvergeWithSalvage()
	c.CheckSnapshotProgress()
	c.waitForControllerVoters()
}

// waitForControllerVoters requires every running controller of the primary site to vote, whichever disks it has had.
func (c *Cluster) waitForControllerVoters() {
	c.PollUntil("every primary controller to vote", convergenceTimeout, func() bool {
		status := c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status)
		return !slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
			return node.Site == status.PrimarySite && node.Health != controlpb.HealthDown && node.ControllerRole == string(consensus.RoleLearner)
		})
	})
}

// checkAvailability requires a write to succeed, unless the shard lacks an intact copy. That is known only once every
// node runs, which may be a moment after the end of the faults.
func (c *Cluster) checkAvailability(shard base.ShardID) {
	if c.LacksIntactCopy(shard) {
		return
	}
	isAwaited, isDone, deadline := true, false, c.now+AvailabilityTimeout
	c.NewClient().RetryOperation(c.NewPut(shard, 0), func() bool { return isAwaited }, func() { isDone = true })
	isStopped := func(p *Process) bool { return !p.IsRunning() }
	c.RunUntil(AvailabilityTimeout, func() bool { return isDone || !slices.ContainsFunc(c.GetNodes(), isStopped) })
	// A copy that the nodes make unusable from here on is no excuse.
	if !c.LacksIntactCopy(shard) && !c.RunUntil(deadline-c.now, func() bool { return isDone }) {
		c.Failf("liveness: waited %s for a write to shard=%d", AvailabilityTimeout, shard)
	}
	isAwaited = false
}

// fault starts a fault and returns the function that ends it.
type fault func(c *Cluster) (end func())

var faults = []fault{
	crashProcess, crashProcess, crashDuringWrite, crashControllerLeader, crashGroup, pauseProcess, stopGracefully,
	cutLink, cutLink, cutLinkOneWay, flapLink, degradeLink, isolateProcess, splitRandomly, blockRandomRoutes, dropFrames,
	hangDisk, slowDownDisk, failDisk, damageDisk, damageDisk, jumpClock, runOperatorAction, addProcess, editClusterFile,
	runWrongCommand, runWrongCommand,
}

// InjectRandomFaults overlaps random faults for duration, and then ends them. Each call enables only some
// kinds of faults, so that rare combinations of those become likely.
func (c *Cluster) InjectRandomFaults(duration time.Duration) { c.InjectFaults(faults, duration) }

func (c *Cluster) InjectFaults(candidates []fault, duration time.Duration) {
	enabled := c.listGuardFaults()
	for range 2 + c.Random.IntN(10) {
		enabled = append(enabled, DrawItem(c, candidates))
	}
	maxGap, deadline := c.DrawDuration(time.Second, 6*time.Second), c.now+duration
	for c.now < deadline {
		if c.transitionProcess == nil {
			c.Bank.RunIntoBurst()
		}
		end := DrawItem(c, enabled)(c)
		limit := DrawItem(c, []time.Duration{300 * time.Millisecond, 2 * time.Second, 8 * time.Second, 15 * time.Second})
		c.Schedule(min(c.DrawDuration(0, limit), deadline-c.now), end)
		// Most faults start just after the next transition of one kind, if there is one, and hit its process.
		c.awaitedTransition, c.transitionProcess = transition(c.Random.IntN(int(transitionCount)+2)), nil
		if c.RunUntil(c.DrawDuration(0, maxGap), func() bool { return c.transitionProcess != nil }) {
			c.RunFor(c.DrawDuration(0, DrawItem(c, []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 200 * time.Millisecond})))
		}
	}
	c.RunFor(time.Millisecond)
	c.Logf("END OF FAULTS")
}

// transition is a moment at which a fault is especially likely to expose a bug.
type transition uint8

const (
	transitionState transition = iota
	transitionRole
	transitionConfig
	transitionCatchUp
	transitionStart
	transitionCount
)

func (c *Cluster) observeTransition(kind transition, p *Process) {
	if kind == c.awaitedTransition && c.transitionProcess == nil {
		c.transitionProcess = p
		c.Bank.StartBurst()
	}
}

// drawVictim prefers the process of the awaited transition, storage nodes and the controller leader.
func (c *Cluster) drawVictim() *Process {
	if c.transitionProcess != nil && c.DrawChance(0.6) {
		return c.transitionProcess
	}
	if leader := c.GetControllerLeader(); leader != nil && c.DrawChance(0.15) {
		return leader
	}
	if c.DrawChance(0.15) {
		return DrawItem(c, c.GetControllers())
	}
	return DrawItem(c, c.GetNodes())
}

func (c *Cluster) Crash(p *Process) (end func()) {
	if c.DrawChance(0.7) {
		p.CutPower()
	} else {
		p.Kill()
	}
	return p.Start
}

func crashProcess(c *Cluster) func() { return c.Crash(c.drawVictim()) }

func crashDuringWrite(c *Cluster) func() {
	p, queue := c.drawVictim(), DrawItem(c, diskQueues[:3])
	c.RunUntil(time.Second, func() bool { return p.Run != nil && len(p.Run.Queues[queue]) > 0 })
	c.RunFor(c.DrawDuration(0, 500*time.Microsecond))
	return c.Crash(p)
}

func crashControllerLeader(c *Cluster) func() {
	if leader := c.GetControllerLeader(); leader != nil {
		return c.Crash(leader)
	}
	return crashProcess(c)
}

func crashGroup(c *Cluster) func() {
	group := DrawItem(c, [][]*Process{c.Processes, c.GetSite(0), c.GetSite(1), c.GetControllers()})
	for _, p := range group {
		c.Crash(p)
	}
	return func() {
		for _, p := range group {
			c.Schedule(c.DrawDuration(0, time.Second), p.Start)
		}
	}
}

func pauseProcess(c *Cluster) func() {
	p := c.drawVictim()
	p.Pause()
	return p.Resume
}

func stopGracefully(c *Cluster) func() {
	p := DrawItem(c, c.GetNodes())
	p.StopGracefully()
	return p.Start
}

func cutLink(c *Cluster) func() {
	c.RecordFault("link cut", "both directions")
	return c.Network.CutLink()
}

func cutLinkOneWay(c *Cluster) func() {
	site := base.SiteID(c.Random.IntN(base.SiteCount))
	c.RecordFault("one-way link cut", SiteNames[site])
	return c.Network.BlockOneWay(c.GetSite(site), c.GetSite(site.GetOther()))
}

func flapLink(c *Cluster) func() {
	c.RecordFault("link flap", "both directions")
	heal, isOver, period := func() {}, false, c.DrawDuration(200*time.Millisecond, 3*time.Second)
	var flap func()
	flap = func() {
		if !isOver {
			heal = c.Network.CutLink()
			c.Schedule(c.DrawDuration(0, period), heal)
			c.Schedule(period+c.DrawDuration(0, period), flap)
		}
	}
	flap()
	return func() { isOver = true; heal() }
}

func degradeLink(c *Cluster) func() {
	c.Network.LinkJitter = DrawItem(c, []time.Duration{0, 40 * time.Millisecond, 700 * time.Millisecond})
	c.Network.LinkBytesPerSecond = DrawItem(c, []int{0, 30 << 10, 200 << 10})
	c.RecordFault("gray link", []any{c.Network.LinkJitter, c.Network.LinkBytesPerSecond})
	return func() { c.Network.LinkJitter, c.Network.LinkBytesPerSecond = 0, 0 }
}

func isolateProcess(c *Cluster) func() {
	p := c.drawVictim()
	c.RecordFault("isolation", p)
	others := DrawItem(c, [][]*Process{c.Processes, c.GetSite(0), c.GetSite(1), c.GetNodes(), c.GetControllers()})
	switch c.Random.IntN(4) {
	case 0:
		return c.Network.BlockOneWay([]*Process{p}, others)
	case 1:
		return c.Network.BlockOneWay(others, []*Process{p})
	default:
		return c.Network.Block([]*Process{p}, others)
	}
}

func (c *Cluster) DrawSubset() []*Process {
	return c.SelectProcesses(func(*Process) bool { return c.DrawChance(0.4) })
}

func splitRandomly(c *Cluster) func() {
	side := c.DrawSubset()
	c.RecordFault("partition", side)
	return c.Network.Block(side, c.SelectProcesses(func(p *Process) bool { return !slices.Contains(side, p) }))
}

func blockRandomRoutes(c *Cluster) func() {
	c.RecordFault("partial partition", "random routes")
	return c.Network.BlockOneWay(c.DrawSubset(), c.DrawSubset())
}

func dropFrames(c *Cluster) func() {
	c.Network.LossRate = DrawItem(c, []float64{0.01, 0.05, 0.3})
	c.RecordFault("frame loss", c.Network.LossRate)
	return func() { c.Network.LossRate = 0 }
}

func hangDisk(c *Cluster) func() {
	p, includesAll := c.drawVictim(), c.DrawChance(0.4)
	for queue := range QueueCount {
		p.HungQueues[queue] = includesAll || c.DrawChance(0.3)
	}
	c.RecordFault("disk hang", []any{p, p.HungQueues})
	return func() { clear(p.HungQueues) }
}

func slowDownDisk(c *Cluster) func() {
	p := c.drawVictim()
	p.DiskLatency = DrawItem(c, []time.Duration{10 * time.Millisecond, 80 * time.Millisecond, 500 * time.Millisecond})
	c.RecordFault("slow disk", []any{p, p.DiskLatency})
	return func() { p.DiskLatency = 0 }
}

func failDisk(c *Cluster) func() {
	p := c.drawVictim()
	p.FailDisk(c.DrawChance(0.3))
	return func() {
		p.Storage.Log.SetFault(nil)
		p.Storage.State.Tables.SetFault(nil)
	}
}

func jumpClock(c *Cluster) func() {
	p := c.drawVictim()
	p.WallOffset = c.DrawDuration(-time.Minute, time.Minute)
	c.RecordFault("clock jump", []any{p, p.WallOffset})
	return func() {}
}
