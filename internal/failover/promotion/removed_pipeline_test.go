package promotion

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// testPiece identifies a piece by its position in its shard.
type testPiece struct {
	shard   base.ShardID
	index   int
	version base.Version
}

// testReplica cannot read the piece at damagedIndex, unless that is negative.
type testReplica struct {
	pieces                      []testPiece
	piecesPerPart, damagedIndex int
}

func (r *testReplica) countParts() int { return (len(r.pieces)-1)/r.piecesPerPart + 1 }

func (r *testReplica) readPart(partIndex int) *failoverpb.RemovedPart {
	part := &failoverpb.RemovedPart{Shard: uint32(r.pieces[0].shard), HasMore: partIndex+1 < r.countParts()}
	for _, piece := range slices.Collect(slices.Chunk(r.pieces, r.piecesPerPart))[partIndex] {
		part.Pieces = append(part.Pieces, command.EncodeRemovalPiece(command.Reapplication{Version: piece.version, FirstWriteIndex: piece.index}))
		if part.Unreadable = piece.index == r.damagedIndex; part.Unreadable {
			break
		}
	}
	return part
}

type testNode struct {
	replicas                           map[uint32]*testReplica
	latency                            time.Duration
	maxPartCount                       int
	runningCount, partCount, partLimit int
}

// testSite implements failover.Caller and RemovalExport.
type testSite struct {
	t     *testing.T
	nodes []*testNode
	// paddedPiece, unless it is nil, replaces the first piece of each part.
	paddedPiece []byte
	mutex       sync.Mutex
	// residentCount is the number of parts that are encoded and not appended.
	residentCount, maxResidentCount int
	exported                        []testPiece
	isCommitted, isComplete         bool
}

func (s *testSite) addNodes(count int) {
	for range count {
		s.nodes = append(s.nodes, &testNode{replicas: map[uint32]*testReplica{}, latency: time.Millisecond, maxPartCount: maxBatchPartCount})
	}
}

func (s *testSite) CallNodes(nodes []topology.Node, request *failoverpb.Request, _ time.Duration) []failoverpb.Reply {
	node, cursors := s.nodes[nodes[0].ID], request.GetReadRemovedWrites().Cursors
	s.mutex.Lock()
	node.runningCount++
	assert.LessOrEqual(s.t, node.runningCount, maxNodeRequestCount)
	s.mutex.Unlock()
	time.Sleep(node.latency)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if node.runningCount--; node.partLimit > 0 && node.partCount >= node.partLimit {
		return []failoverpb.Reply{{Err: errors.New("the node has stopped")}}
	}
	result := &failoverpb.RemovedWrites{}
	for _, cursor := range cursors[:min(len(cursors), node.maxPartCount)] {
		part := node.replicas[cursor.Shard].readPart(int(cursor.PartIndex))
		if s.paddedPiece != nil {
			part.Pieces[0] = s.paddedPiece
		}
		result.Parts, node.partCount = append(result.Parts, part), node.partCount+1
	}
	return []failoverpb.Reply{{Response: &failoverpb.Response{State: &failoverpb.NodeState{}, RemovedWrites: result}}}
}

func (s *testSite) EncodePieces(shard base.ShardID, pieces []*command.Reapplication) func() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.residentCount++
	s.maxResidentCount = max(s.maxResidentCount, s.residentCount)
	return func() error {
		for _, piece := range pieces { // The race detector finds calls that overlap.
			s.exported = append(s.exported, testPiece{shard, piece.FirstWriteIndex, piece.Version})
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.residentCount--
		return nil
	}
}

func (*testSite) GetPath() string { return "export" }

func (s *testSite) Commit(isComplete bool) (string, error) {
	s.isCommitted, s.isComplete = true, isComplete
	return s.GetPath(), nil
}

func (*testSite) Close() {}

func (s *testSite) runExport(shardCount int, isConcurrent bool) (*RemovedWritesSummary, error) {
	copier := &removedWritesCopier{
		coordinator: &failover.Coordinator{Caller: s}, view: &failover.ClusterView{Topology: &topology.Topology{}}, summary: &RemovedWritesSummary{},
	}
	if isConcurrent {
		copier.coordinator.RunConcurrently = func(tasks []func()) {
			var group sync.WaitGroup
			for _, task := range tasks {
				group.Go(task)
			}
			group.Wait()
		}
	}
	for index, node := range s.nodes {
		listing := &failoverpb.RemovedWrites{}
		for shard := range uint32(shardCount) {
			if replica := node.replicas[shard]; replica != nil {
				listing.StoredShards = append(listing.StoredShards, shard)
				stored := &failoverpb.StoredRemoval{Term: uint64(replica.piecesPerPart), PartCount: uint32(replica.countParts())}
				listing.StoredRemovals = append(listing.StoredRemovals, stored)
			}
		}
		response := failover.NodeResponse{Node: topology.Node{ID: base.NodeID(index)}, State: &failoverpb.NodeState{}, RemovedWrites: listing}
		copier.nodes = append(copier.nodes, response)
	}
	shardsByID := listStoredShards(copier.nodes)
	for shard := range uint32(shardCount) {
		copier.shards = append(copier.shards, shardsByID[shard])
	}
	return copier.createExport(RemovedWritesOptions{CreateExport: func(base.ClusterID, base.Generation) (RemovalExport, error) {
		s.exported = nil
		return s, nil
	}})
}

// makePieces returns transactions of transactionSize pieces.
func makePieces(shard, count, transactionSize int) (pieces []testPiece) {
	for index := range count {
		pieces = append(pieces, testPiece{base.ShardID(shard), index, base.Version(index/transactionSize + 1)})
	}
	return pieces
}

// addRandomShard returns the pieces of the shard, and how many of them are in the whole transactions of its best replica.
func (s *testSite) addRandomShard(random *rand.Rand, shard int, damageChance float64) (pieces []testPiece, readableCount int) {
	transactionSize := 1 + random.IntN(7)
	pieces = makePieces(shard, 1+random.IntN(1<<random.IntN(7)), transactionSize)
	for _, nodeIndex := range random.Perm(len(s.nodes))[:1+random.IntN(3)] {
		replica, count := &testReplica{pieces: pieces, piecesPerPart: 3 + random.IntN(2), damagedIndex: -1}, len(pieces)
		if random.Float64() < damageChance {
			replica.damagedIndex = random.IntN(len(pieces))
			count = replica.damagedIndex - replica.damagedIndex%transactionSize
		}
		s.nodes[nodeIndex].replicas[uint32(shard)], readableCount = replica, max(readableCount, count)
	}
	return pieces, readableCount
}

// Replicas differ in their parts, their damage, their latency and the size of their responses.
func TestExportHasWholeTransactionsOfEachShardInOrder(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRandomExport(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func checkRandomExport(t *testing.T, random *rand.Rand) {
	site, shardCount, damageChance := &testSite{t: t}, 1+random.IntN(80), []float64{0, 0.05, 0.7}[random.IntN(3)]
	site.addNodes(3 + random.IntN(4))
	for _, node := range site.nodes {
		node.latency, node.maxPartCount = time.Duration(random.IntN(1000)), 1+random.IntN(10)
	}
	stored, readableCounts := make([][]testPiece, shardCount), make([]int, shardCount)
	for shard := range shardCount {
		stored[shard], readableCounts[shard] = site.addRandomShard(random, shard, damageChance)
	}
	summary, err := site.runExport(shardCount, random.IntN(4) > 0)
	require.True(t, site.isCommitted, "error=%v", err)
	exported := make([][]testPiece, shardCount)
	for index, piece := range site.exported {
		require.True(t, len(exported[piece.shard]) == 0 || site.exported[index-1].shard == piece.shard, "shard=%d is not consecutive", piece.shard)
		exported[piece.shard] = append(exported[piece.shard], piece)
	}
	var incompleteShards []uint32
	for shard, pieces := range exported {
		require.GreaterOrEqual(t, len(pieces), readableCounts[shard], "shard=%d", shard)
		require.True(t, slices.Equal(stored[shard][:min(len(pieces), len(stored[shard]))], pieces), "shard=%d has %v", shard, pieces)
		if count := len(pieces); count < len(stored[shard]) {
			incompleteShards = append(incompleteShards, uint32(shard))
			require.True(t, count == 0 || pieces[count-1].version < stored[shard][count].version, "shard=%d ends within a transaction", shard)
		}
	}
	require.Equal(t, incompleteShards, summary.UnreadableShards)
	require.Equal(t, len(incompleteShards) == 0, site.isComplete)
	require.Equal(t, site.isComplete, err == nil)
}

func makeSiteWithLargeShard(t *testing.T, partCount int) *testSite {
	site, pieces := &testSite{t: t}, makePieces(0, partCount, partCount)
	site.addNodes(2)
	for _, node := range site.nodes {
		node.replicas[0] = &testReplica{pieces: pieces, piecesPerPart: 1, damagedIndex: -1}
	}
	return site
}

func TestLargeShardIsReadConcurrentlyFromAllReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 600
		site, start := makeSiteWithLargeShard(t, partCount), time.Now()
		_, err := site.runExport(1, true)
		require.NoError(t, err)
		require.Equal(t, makePieces(0, partCount, partCount), site.exported)
		require.Equal(t, []int{partCount / 2, partCount / 2}, []int{site.nodes[0].partCount, site.nodes[1].partCount})
		// The order of goroutines that are due at one instant is random, and can leave a node's slot unused for a round.
		const idealDuration = partCount / (2 * maxNodeRequestCount) * time.Millisecond
		require.InEpsilon(t, idealDuration, time.Since(start), 0.02)
	})
}

func TestSlowNodeDoesNotFillMemoryOfExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := makeSiteWithLargeShard(t, 600)
		site.nodes[0].latency = time.Second
		_, err := site.runExport(1, true)
		require.NoError(t, err)
		require.LessOrEqual(t, site.maxResidentCount, minExportWorkerCount)
	})
}

func TestLostNodeEndsExportAfterOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, start := makeSiteWithLargeShard(t, 600), time.Now()
		site.nodes[1].latency, site.nodes[1].partLimit = time.Minute, maxNodeRequestCount
		_, err := site.runExport(1, true)
		require.ErrorIs(t, err, failover.ErrSurvivorLost)
		require.NotContains(t, err.Error(), "nothing is promoted", "an export may follow the promotion")
		require.False(t, site.isCommitted)
		require.Equal(t, 2*time.Minute, time.Since(start))
	})
}

// measureSmallShardExport returns the simulated duration of an export of 20,000 shards with one part each, from two replicas
// each on 30 nodes. The first slowNodeCount nodes have slowLatency instead of latency.
func measureSmallShardExport(t *testing.T, latency, slowLatency time.Duration, slowNodeCount int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, nodeCount = 20_000, 30
		site, random, start := &testSite{t: t}, rand.New(rand.NewPCG(1, 0)), time.Now()
		writes := make([]command.ExportedWrite, 1)
		writes[0].Key, writes[0].Value, writes[0].Version = []byte("key"), make([]byte, 140<<10), 1
		site.paddedPiece = command.EncodeRemovalPiece(command.Reapplication{Version: 1, Writes: writes})
		site.addNodes(nodeCount)
		for index, node := range site.nodes {
			if node.latency = latency; index < slowNodeCount {
				node.latency = slowLatency
			}
		}
		for shard := range shardCount {
			for _, nodeIndex := range random.Perm(nodeCount)[:2] {
				site.nodes[nodeIndex].replicas[uint32(shard)] = &testReplica{pieces: makePieces(shard, 1, 1), piecesPerPart: 1, damagedIndex: -1}
			}
		}
		_, err := site.runExport(shardCount, true)
		require.NoError(t, err)
		require.Len(t, site.exported, shardCount)
		duration = time.Since(start)
	})
	t.Logf("slowNodeCount=%d: duration=%s", slowNodeCount, duration)
	return duration
}

func TestExportOfSmallShardsUsesAllNodesAndPassesSlowOnes(t *testing.T) {
	const latency = 150 * time.Millisecond
	evenDuration := measureSmallShardExport(t, latency, latency, 0)
	unevenDuration := measureSmallShardExport(t, latency, 4*latency, 3)
	require.Less(t, evenDuration, 30*latency)
	require.Less(t, unevenDuration, evenDuration*3/2)
}
