package transactions

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const initialBalance = 100

// fixture is a settled cluster in which each shard has one account. Shards home, other and third have different leaders.
// The first two still do after the failure of either leader, so a rule sees all their messages.
type fixture struct {
	*sim.Cluster
	t                  *testing.T
	home, other, third base.ShardID
	requestCount       int
	rules              []*rule
}

func runSchedule(t *testing.T, script func(f *fixture)) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, ShardCount: 6}, script)
}

// runScheduleWithOptions requires that script leaves no record in any shard, and that all replicas are equal afterwards.
func runScheduleWithOptions(t *testing.T, options sim.Options, script func(f *fixture)) {
	t.Parallel()
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		f := &fixture{Cluster: c, t: t}
		homeLayout := f.GetLayout(f.home)
		f.other = f.findShard(func(leader, successor *sim.Process) bool {
			return leader != homeLayout[0] && leader != homeLayout[1] && successor != homeLayout[0]
		})
		f.third = f.findShard(func(leader, _ *sim.Process) bool { return leader != homeLayout[0] && leader != f.FindLeader(f.other) })
		for _, shard := range []base.ShardID{f.home, f.other, f.third} {
			f.requireApplied(f.startWrite(f.makeAddition(shard, initialBalance)))
		}
		f.requireApplied(f.startWrite(f.makeAddition(f.home, 0), f.makeAddition(f.other, 0), f.makeAddition(f.third, 0)))
		f.waitUntilForgotten()
		script(f)
		f.Network.Filter = nil
		f.WaitUntilSettled()
		f.waitUntilForgotten()
		f.CheckReplicas()
	})
}

// findShard passes the two primary voters of each shard to isSuitable.
func (f *fixture) findShard(isSuitable func(leader, successor *sim.Process) bool) (shard base.ShardID) {
	for !isSuitable(f.GetLayout(shard)[0], f.GetLayout(shard)[1]) {
		shard++
	}
	return shard
}

func (f *fixture) getAccount(shard base.ShardID) []byte {
	return append(f.GetKeyPrefix(shard), "balance"...)
}

// makeAddition has the minimum zero.
func (f *fixture) makeAddition(shard base.ShardID, amount int64) command.Write {
	return command.Write{Key: f.getAccount(shard), Add: &command.Addition{Amount: amount, Max: math.MaxInt64}}
}

func (f *fixture) makePut(shard base.ShardID, balance int64) command.Write {
	return command.Write{Key: f.getAccount(shard), Value: fmt.Append(nil, balance)}
}

// call is one request to one node.
type call struct {
	request command.Request
	// response is nil until the node responds, at endedAt.
	response           *command.Response
	startedAt, endedAt time.Duration
}

func (f *fixture) makeRequest(update command.Command) command.Request {
	f.requestCount++
	update.RequestID = fmt.Appendf(nil, "request-%d", f.requestCount)
	home, err := command.ValidateTransaction(&update, f.Options.ShardCount)
	require.NoError(f.t, err)
	return command.Request{Shard: home, Command: command.AppendCommand(nil, &update), IsMultiTag: update.IsMultiTag()}
}

// startCall submits request once, to the present leader.
func (f *fixture) startCall(request command.Request) *call {
	started := &call{request: request, startedAt: f.GetTime()}
	f.FindLeader(request.Shard).SubmitRequest(request, func(response *command.Response) {
		require.Nil(f.t, started.response, "a second response")
		started.response, started.endedAt = new(*response), f.GetTime()
	})
	return started
}

func (f *fixture) startWrite(writes ...command.Write) *call {
	return f.startCall(f.makeRequest(command.Command{Writes: writes}))
}

// startTransfer makes source the home.
func (f *fixture) startTransfer(source, target base.ShardID, amount int64) *call {
	return f.startWrite(f.makeAddition(source, -amount), f.makeAddition(target, amount))
}

func (f *fixture) startGet(shard base.ShardID) *call {
	return f.startCall(command.Request{Shard: shard, Query: command.Query{Kind: command.QueryGet, Key: f.getAccount(shard)}})
}

func (f *fixture) waitForResponse(started *call) *command.Response {
	f.WaitUntil("the response", time.Minute, func() bool { return started.response != nil })
	return started.response
}

func (f *fixture) requireApplied(started *call) {
	f.t.Helper()
	response := f.waitForResponse(started)
	require.Equal(f.t, command.CodeOK, response.Code)
	require.Equal(f.t, command.StatusApplied, response.Result.Status)
}

// retryRequest repeats request until it has a result.
func (f *fixture) retryRequest(request command.Request) *command.Response {
	for deadline := f.GetTime() + time.Minute; f.GetTime() < deadline; f.RunFor(20 * time.Millisecond) {
		if f.FindLeader(request.Shard) == nil {
			continue
		}
		if response := f.waitForResponse(f.startCall(request)); response.Code == command.CodeOK {
			return response
		}
	}
	f.Failf("a request for shard=%d has no result", request.Shard)
	return nil
}

func (f *fixture) parseBalance(response *command.Response) int64 {
	require.Equal(f.t, command.CodeOK, response.Code)
	balance, isInteger := command.ParseCounter(response.Page.Items[0].Value)
	require.True(f.t, isInteger)
	return balance
}

// requireBalances takes those of home, other and third.
func (f *fixture) requireBalances(expected ...int64) {
	f.t.Helper()
	var actual []int64
	for _, shard := range []base.ShardID{f.home, f.other, f.third}[:len(expected)] {
		get := command.Request{Shard: shard, Query: command.Query{Kind: command.QueryGet, Key: f.getAccount(shard)}}
		actual = append(actual, f.parseBalance(f.retryRequest(get)))
	}
	require.Equal(f.t, expected, actual)
}

// loadTable returns the stored records of the leader of shard, and none without a leader.
func (f *fixture) loadTable(shard base.ShardID) *transaction.Table {
	leader := f.FindLeader(shard)
	if leader == nil {
		return &transaction.Table{}
	}
	table, err := leader.GetNode().GetStore().LoadTransactions(shard)
	require.NoError(f.t, err)
	return table
}

func (f *fixture) getCounters(shard base.ShardID) partition.TransactionCounters {
	return f.FindLeader(shard).GetNode().CollectMeasurements().Transactions
}

func (f *fixture) waitUntilForgotten() {
	f.PollUntil("the end of all intents, decisions and vote records", 20*time.Second, func() bool {
		for shard := range base.ShardID(f.Options.ShardCount) {
			if table := f.loadTable(shard); table.CountIntents()+table.CountRetainedRecords() > 0 {
				return false
			}
		}
		return true
	})
}
