package raft

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

const benchmarkGroupCount = 20_000

// instantHost delivers messages in order, with no encoding and no disk. It reuses its buffers.
type instantHost struct{ messages []Message }

func (h *instantHost) GetStateID() base.StateID              { return base.InitialStateID }
func (h *instantHost) HasBacklog(base.ReplicaID) bool        { return false }
func (h *instantHost) IsReachable(base.ReplicaID) bool       { return true }
func (h *instantHost) SendMessage(message *Message)          { h.messages = append(h.messages, *message) }
func (h *instantHost) SendMessageAfterSync(message *Message) { h.SendMessage(message) }
func (h *instantHost) SaveHardState(HardState)               {}
func (h *instantHost) SaveEntries(EntryID, []Entry)          {}
func (h *instantHost) ConfirmRead(uint64, base.LogIndex)     {}
func (h *instantHost) RequestCatchUp()                       {}

func (h *instantHost) runUntilIdle(groups *[4]*Group) {
	groups[0].Flush()
	for i := 0; i < len(h.messages); i++ { //nolint:intrange // Step appends to h.messages.
		message := &h.messages[i]
		group := groups[message.To.GetNode()-1]
		group.Step(message)
		group.Flush()
	}
	h.messages = h.messages[:0]
	for _, group := range groups {
		group.TakeCommitted(math.MaxInt)
		group.Compact(math.MaxUint64)
	}
}

func (h *instantHost) startGroups() (groups [4]*Group) {
	meta := makeBootstrapMeta()
	for i := range groups {
		groups[i] = NewGroup(makeTestID(i), h, InitialState{Applied: meta})
	}
	groups[0].Campaign()
	h.runUntilIdle(&groups)
	return groups
}

func measureHeapSize() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// TestWriteAllocatesOnlyLogSlots allows one allocation per replica, for the entry in its emptied log.
func TestWriteAllocatesOnlyLogSlots(t *testing.T) {
	host := &instantHost{}
	groups := host.startGroups()
	allocationCount := testing.AllocsPerRun(100, func() {
		_, _ = groups[0].Propose(nil, 0)
		host.runUntilIdle(&groups)
	})
	require.LessOrEqual(t, allocationCount, 4.0)
	require.EqualValues(t, 103, groups[3].GetCommitIndex())
}

// BenchmarkCommit measures one write on all four replicas of one of 20,000 groups, through apply and compaction.
func BenchmarkCommit(b *testing.B) {
	data := make([]byte, 700)
	run := func(b *testing.B, startGroup func() (write func())) {
		b.ReportAllocs()
		heapSize := measureHeapSize()
		writes := make([]func(), benchmarkGroupCount)
		for i := range writes {
			writes[i] = startGroup()
		}
		heapSize = measureHeapSize() - heapSize
		for i := 0; b.Loop(); i++ {
			writes[i*7919%benchmarkGroupCount]()
		}
		b.ReportMetric(heapSize/4/benchmarkGroupCount, "B/idle-replica")
	}
	b.Run("twinkv", func(b *testing.B) {
		host := &instantHost{}
		run(b, func() func() {
			groups := host.startGroups()
			return func() {
				index, _ := groups[0].Propose(data, 0)
				if host.runUntilIdle(&groups); groups[3].GetCommitIndex() != index {
					b.Fatalf("index=%d did not commit", index)
				}
			}
		})
	})
	b.Run("etcd", func(b *testing.B) {
		run(b, func() func() {
			cluster := newReferenceCluster(b)
			require.NoError(b, cluster.nodes[0].Campaign())
			cluster.runUntilIdle()
			index := uint64(2)
			return func() {
				index++
				_ = cluster.nodes[0].Propose(data)
				cluster.runUntilIdle()
				for _, storage := range cluster.storages {
					if err := storage.Compact(index); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	})
}
