package sim

import (
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// chainLength is the number of dependent writes around each snapshot that the workload requests.
const chainLength = 4

// ResponderFunc adapts a function to command.Responder.
type ResponderFunc func(*command.Response)

// Respond implements command.Responder.
func (f ResponderFunc) Respond(_ uint64, response *command.Response) { f(response) }

// SubmitQuery gives a query that is not part of the linearizable history to the node, if that is running.
func (p *Process) SubmitQuery(shard base.ShardID, query command.Query, done func(*command.Response)) {
	p.SubmitRequest(command.Request{Shard: shard, Query: query}, done)
}

func (p *Process) SubmitRequest(request command.Request, done func(*command.Response)) {
	r := p.Run
	request.Responder = ResponderFunc(func(response *command.Response) {
		if !r.isStopped {
			done(response)
		}
	})
	p.Call(func() { p.deliverRequest(request) })
}

// deliverRequest runs within an input of the node.
func (p *Process) deliverRequest(request command.Request) {
	if observeRequest, r := p.Cluster.ObserveRequest, p.Run; observeRequest != nil && request.Command != nil {
		responder, observeResponse := request.Responder, observeRequest(&request)
		request.Responder = ResponderFunc(func(response *command.Response) {
			if !r.isStopped {
				observeResponse(response)
			}
			responder.Respond(request.Tag, response)
		})
	}
	p.GetNode().SubmitRequests(request)
}

// RequestSnapshot asks the coordinator once. It calls done if that returns a snapshot.
func (c *Cluster) RequestSnapshot(done func(base.Snapshot)) {
	coordinator := c.FindLeader(command.CoordinatorShard)
	if coordinator == nil {
		return
	}
	exposed := c.getSnapshotRecord(coordinator.GetNode().GetIdentity().Generation).exposed
	coordinator.SubmitQuery(command.CoordinatorShard, command.Query{Kind: command.QueryCreateSnapshot}, func(response *command.Response) {
		snapshot, err := command.DecodeSnapshotPage(response.Page)
		if err != nil {
			return
		}
		if exposed != nil && exposed.epoch >= snapshot.Epoch {
			c.Failf("I12: the new snapshot of epoch=%d lacks the earlier %s", snapshot.Epoch, exposed.Operation)
		}
		c.Counts["snapshot in "+response.StateID.GetMode().String()]++
		done(snapshot)
	})
}

// CreateSnapshot retries RequestSnapshot, and fails the simulation after timeout.
func (c *Cluster) CreateSnapshot(timeout time.Duration) (snapshot base.Snapshot) {
	c.PollUntil("a snapshot", timeout, func() bool {
		c.RequestSnapshot(func(created base.Snapshot) { snapshot = created })
		return c.RunUntil(PollInterval, func() bool { return !snapshot.IsZero() })
	})
	return snapshot
}

// ScanSnapshot asks the node once for all keys of shard at snapshot, verifies a successful answer, and calls done with
// the code.
func (p *Process) ScanSnapshot(snapshot base.Snapshot, shard base.ShardID, done func(command.Code)) {
	c := p.Cluster
	var recoveryNumber uint32
	if group := p.GetGroup(shard); group != nil {
		recoveryNumber = group.GetAppliedMeta().Term.GetRecoveryNumber()
	}
	query := command.Query{Kind: command.QueryScan, Key: c.GetKeyPrefix(shard), Limit: KeyCount, Snapshot: &snapshot}
	p.SubmitQuery(shard, query, func(response *command.Response) {
		c.Counts["snapshot read "+response.Code.String()]++
		if response.Code == command.CodeOK {
			c.checkSnapshotPage(snapshot, shard, recoveryNumber, response.Page.Items)
		}
		done(response.Code)
	})
}

// WaitForSnapshotCode repeats ScanSnapshot until the node answers with expected.
func (p *Process) WaitForSnapshotCode(snapshot base.Snapshot, shard base.ShardID, expected command.Code) {
	hasAnswered := false
	description := fmt.Sprintf("%s to answer %s for shard=%d at epoch=%d", p, expected, shard, snapshot.Epoch)
	p.Cluster.PollUntil(description, convergenceTimeout, func() bool {
		p.ScanSnapshot(snapshot, shard, func(code command.Code) { hasAnswered = hasAnswered || code == expected })
		return p.Cluster.RunUntil(PollInterval, func() bool { return hasAnswered })
	})
}

// StartSnapshotClient starts a client that, on average once per interval, requests a snapshot in the middle of a chain of
// dependent writes, and reads snapshots of any age from any node.
func (c *Cluster) StartSnapshotClient(interval time.Duration) {
	worker := c.NewClient()
	worker.IsActive, c.Clients = true, append(c.Clients, worker)
	isChainRunning := false
	var runStep func()
	runStep = func() {
		if !worker.IsActive {
			return
		}
		// Many overlapping writes would make the linearizability check exponential.
		if !isChainRunning {
			isChainRunning = true
			worker.WriteChain(chainLength, func() { isChainRunning = false })
		}
		c.Schedule(c.DrawDuration(0, 10*time.Millisecond), func() { c.RequestSnapshot(c.ScanOnRandomNodes) })
		if node := DrawItem(c, c.GetNodes()).GetNode(); node != nil {
			c.ScanOnRandomNodes(c.drawSnapshot(node.GetSnapshotCatalog()))
		}
		c.Schedule(c.DrawDuration(0, 2*interval), runStep)
	}
	runStep()
}

// drawSnapshot returns any snapshot of catalog, or the zero value.
func (c *Cluster) drawSnapshot(catalog *epoch.Catalog) base.Snapshot {
	snapshots := []base.Snapshot{{}}
	for snapshot := catalog.GetNewest(); !snapshot.IsZero(); snapshot = catalog.FindByEpoch(snapshot.Epoch - 1) {
		snapshots = append(snapshots, snapshot)
	}
	return DrawItem(c, snapshots)
}

// WriteChain sends each of count writes once the previous one is acknowledged, and then calls done.
func (w *client) WriteChain(count int, done func()) {
	c := w.cluster
	if count == 0 || !w.IsActive {
		done()
		return
	}
	put := c.NewPut(base.ShardID(c.Random.IntN(c.Options.ShardCount)), c.Random.IntN(KeyCount))
	w.RetryOperation(put, func() bool { return w.IsActive }, func() { w.WriteChain(count-1, done) })
}

func (c *Cluster) ScanOnRandomNodes(snapshot base.Snapshot) {
	for index := 0; index < 3*c.Options.ShardCount && !snapshot.IsZero(); index++ {
		delay := c.DrawDuration(0, DrawItem(c, []time.Duration{time.Millisecond, time.Second}))
		c.Schedule(delay, func() {
			DrawItem(c, c.GetNodes()).ScanSnapshot(snapshot, base.ShardID(index%c.Options.ShardCount), func(command.Code) {})
		})
	}
}

// CheckSnapshotProgress expects a settled cluster. It waits until the secondary site holds a new snapshot.
func (c *Cluster) CheckSnapshotProgress() {
	created := c.CreateSnapshot(convergenceTimeout)
	c.PollUntil("the secondary site to hold a new snapshot", convergenceTimeout, func() bool {
		held, _ := base.ParseSnapshot(c.GetSummary().GetSecondarySnapshot())
		return held.Epoch >= created.Epoch
	})
}

// WaitBetweenSnapshotRounds returns when a round has ended with all its log writes, and the next is 400 ms away.
func (c *Cluster) WaitBetweenSnapshotRounds() {
	c.CreateSnapshot(convergenceTimeout)
	c.RunFor(timing.SnapshotInterval * 16 / 10)
}
