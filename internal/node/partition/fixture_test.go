package partition

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const testShardCount = 2

var testTopology = &topology.Topology{
	Nodes: []topology.Node{
		{ID: 1, StoreSerial: 1, Role: topology.RoleStorage},
		{ID: 2, StoreSerial: 1, Role: topology.RoleStorage},
		{ID: 3, StoreSerial: 1, Role: topology.RoleStorage, Site: 1},
	},
	Layouts: []topology.Layout{{1, 2, 3}, {1, 2, 3}},
}

// testMember is a serving Partition without a node.
type testMember struct {
	*Partition
	driver *envtest.Environment
	// isDisconnected drops the frames to the member, and isDiskPaused keeps its tasks from running.
	isDisconnected, isDiskPaused bool
}

func newTestMember(t testing.TB, self topology.Node) *testMember {
	return newMemberOf(t, testTopology, self)
}

func newMemberOf(t testing.TB, cluster *topology.Topology, self topology.Node) *testMember {
	m := &testMember{driver: envtest.NewEnvironment()}
	stop := func(err error) { require.NoError(t, err) }
	contents := raftlog.NewContents()
	file, err := wal.Open(disk.NewMemory(m.driver.GetRandom()), wal.Options{SegmentSize: 1 << 20}, contents.ReplayBatch)
	require.NoError(t, err)
	log := raftlog.NewWriter(m.driver, file, contents, raftlog.Hooks[SyncedMessage]{
		AppendFinalRecords: func(payload []byte) []byte { return payload },
		ReleaseWaiters:     func(_ env.Instant, messages []SyncedMessage) { m.ReleaseMessages(messages) },
		FinishWrite:        func() {},
		Stop:               stop,
	})
	store, err := kv.Open(enginetest.NewOpenDisk(kv.ListEngineKinds()).GetEngine(), kv.Options{})
	require.NoError(t, err)
	m.Partition, err = Open(Dependencies{
		Environment: m.driver, Log: log, Store: store, Alarms: &alarm.Set{}, Logger: slog.New(slog.DiscardHandler),
		Scheduler: &maintenance.Scheduler{}, Stop: stop,
		FlushStore: func(done func()) { env.SubmitFallible(m.driver, env.QueueFlush, store.Flush, done, stop) },
	}, Options{Self: self, ApplyQueueCount: 1, CheckpointSize: 1 << 20, MaxArchiveSize: 1 << 30}, contents.Replicas)
	require.NoError(t, err)
	m.Start(raftlog.Identity{Store: self.GetStore(), History: base.DiskHistory{}.Begin(1, 0), StateID: base.InitialStateID})
	t.Cleanup(m.Close)
	m.SetSettings(topology.MakeDefaultSettings())
	m.SetTopology(cluster)
	for _, node := range cluster.Nodes {
		if node.ID != self.ID {
			health := membership.Reachable | membership.Steady | membership.Stable
			state := PeerState{Store: node.GetStore(), Health: health, ExchangesMessages: true, UnshiftedEchoedAt: env.Never}
			for _, other := range cluster.Nodes {
				if other.ID != node.ID {
					state.SteadyPeers = append(state.SteadyPeers, other.ID)
				}
			}
			m.SetPeer(node.ID, state)
		}
	}
	m.SetServing(true)
	return m
}

// testCluster connects three partitions in sync mode. It is the command.Responder of its writes.
type testCluster struct {
	t                 testing.TB
	members           []*testMember
	leader, secondary *testMember
	responses         []command.Response
}

func newTestCluster(t *testing.T) *testCluster { return newClusterOf(t, testTopology) }

func newClusterOf(t testing.TB, cluster *topology.Topology) *testCluster {
	c := &testCluster{t: t}
	for _, node := range cluster.Nodes {
		m := newMemberOf(t, cluster, node)
		m.BootstrapReplicas(cluster.Layouts, func() {})
		c.members = append(c.members, m)
	}
	c.leader, c.secondary = c.members[0], c.members[2]
	c.runUntilIdle()
	c.runFor(time.Second)
	require.Equal(t, len(cluster.Layouts), c.leader.CollectReport().ServingCount)
	return c
}

func (c *testCluster) Respond(_ uint64, response *command.Response) {
	c.responses = append(c.responses, *response)
}

func (c *testCluster) submitWrite(m *testMember, shard base.ShardID) {
	put := command.Command{Writes: []command.Write{{Key: []byte("key"), Value: []byte("value")}}}
	m.SubmitRequests(command.Request{Shard: shard, Command: command.AppendCommand(nil, &put), Responder: c})
}

// takeResponse returns the only response since the last call.
func (c *testCluster) takeResponse() command.Response {
	c.t.Helper()
	require.Len(c.t, c.responses, 1)
	response := c.responses[0]
	c.responses = nil
	return response
}

// advanceMember runs one iteration of a node's loop, and reports whether it produced a frame or a task.
func (c *testCluster) advanceMember(m *testMember) bool {
	m.FlushReplicas()
	for m.log.FinishEmptyBatch(m.now) {
		m.FlushReplicas()
	}
	m.SendFrames()
	m.log.SubmitBatch(m.now)
	m.SubmitApplyTasks()
	frames := m.driver.Frames
	m.driver.Frames = nil
	for _, frame := range frames {
		header, payload, err := wire.DecodeFrame(frame.Data)
		require.NoError(c.t, err)
		if receiver := c.members[frame.To-1]; !receiver.isDisconnected {
			require.NoError(c.t, receiver.ReceiveFrame(&header, payload))
		}
	}
	for _, receiver := range c.members {
		require.NoError(c.t, receiver.RouteQueuedMessages())
	}
	hasRunTask := !m.isDiskPaused && m.driver.RunNextTask()
	return hasRunTask || len(frames) > 0
}

func (c *testCluster) runUntilIdle() {
	for isBusy := true; isBusy; {
		isBusy = slices.ContainsFunc(c.members, c.advanceMember)
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / timing.TickInterval {
		for _, m := range c.members {
			m.driver.Now = m.driver.Now.Add(timing.TickInterval)
			m.SetInstant(m.driver.Now)
			m.RunTick(false, false)
		}
		c.runUntilIdle()
	}
}
