package partition

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestWriteWaitsForSyncInOtherSite(t *testing.T) {
	c := newTestCluster(t)
	c.secondary.isDiskPaused = true
	c.submitWrite(c.leader, 0)
	c.runFor(time.Second)
	require.Empty(t, c.responses)
	require.Equal(t, 1, c.leader.CollectReport().BlockedCount)

	c.secondary.isDiskPaused = false
	c.runUntilIdle()
	response := c.takeResponse()
	require.Equal(t, command.CodeOK, response.Code)
	require.True(t, response.BothSites)
	require.Zero(t, c.leader.load.GetAcceptedCount())
}

func TestShardsShareOneFrameAndOneSync(t *testing.T) {
	c := newTestCluster(t)
	sequence := c.leader.log.GetDurableSequence()
	c.submitWrite(c.leader, 0)
	c.submitWrite(c.leader, 1)
	c.leader.FlushReplicas()
	c.leader.SendFrames()
	require.Len(t, c.leader.driver.Frames, 1, "only the voter in the other site is urgent")
	c.runUntilIdle()
	require.Len(t, c.responses, 2)
	require.Equal(t, sequence+1, c.leader.log.GetDurableSequence())
}

func TestAsyncStateReleasesBlockedWrite(t *testing.T) {
	c := newTestCluster(t)
	c.secondary.isDisconnected = true
	c.submitWrite(c.leader, 0)
	c.runFor(time.Second)
	require.Empty(t, c.responses)

	identity := c.leader.identity
	identity.StateID = identity.StateID.GetNextAsync()
	c.leader.SetIdentity(identity)
	c.runUntilIdle()
	require.False(t, c.leader.gate.SetBarrierPhase(identity.StateID, mode.BarrierHold))
	require.Empty(t, c.responses)
	require.True(t, c.leader.gate.SetBarrierPhase(identity.StateID, mode.BarrierRelease))
	response := c.takeResponse()
	require.Equal(t, command.CodeOK, response.Code)
	require.Equal(t, identity.StateID, response.StateID)
	require.False(t, response.BothSites)

	identity.StateID--
	require.Panics(t, func() { c.leader.SetIdentity(identity) })
}

// The gate replaces the state ID of each response that it holds, so the barrier is released before the commit.
func TestUnheldResponseCarriesCommitTimeState(t *testing.T) {
	c := newTestCluster(t)
	c.secondary.isDisconnected = true
	c.submitWrite(c.leader, 0)
	c.runFor(time.Second)

	identity := c.leader.identity
	identity.StateID = identity.StateID.GetNextAsync()
	c.leader.gate.SetBarrierPhase(identity.StateID, mode.BarrierRelease)
	require.Empty(t, c.responses)
	c.leader.SetIdentity(identity)
	c.runUntilIdle()
	response := c.takeResponse()
	require.Equal(t, command.CodeOK, response.Code)
	require.Equal(t, identity.StateID, response.StateID)
	require.False(t, response.BothSites)
}

func TestAcknowledgmentBelowCommitStateIDPanics(t *testing.T) {
	c := newTestCluster(t)
	c.secondary.isDisconnected = true
	c.submitWrite(c.leader, 0)
	c.runFor(time.Second)
	previous, identity := c.leader.identity, c.leader.identity
	identity.StateID = identity.StateID.GetNextAsync()
	c.leader.SetIdentity(identity)
	c.runUntilIdle()
	r := c.leader.findReplica(0)
	require.Equal(t, identity.StateID, r.group.GetCommitStateID())

	c.leader.identity = previous
	expected := "invariant violated: I3: shard=0: acknowledgment of index=1 has stateID=1 below commitStateID=2"
	require.PanicsWithValue(t, expected, func() { r.acknowledgeWrite(&pendingWrite{index: 1}) })
}

func TestEndOfServingLeavesOutcomeUnknown(t *testing.T) {
	c := newTestCluster(t)
	c.submitWrite(c.leader, 0)
	c.leader.SetServing(false)
	require.Equal(t, command.CodeLeadershipLost, c.takeResponse().Code)
	require.Zero(t, c.leader.load.GetAcceptedCount())
	c.submitWrite(c.leader, 0)
	require.Equal(t, command.CodeNotServing, c.takeResponse().Code)
}

func TestUnreachableLeaderIsReplaced(t *testing.T) {
	c := newTestCluster(t)
	follower := c.members[1]
	c.submitWrite(follower, 0)
	require.EqualValues(t, 1, c.takeResponse().Leader)

	c.leader.isDisconnected = true
	for _, m := range c.members[1:] {
		m.SetPeer(1, PeerState{Store: c.leader.identity.Store})
	}
	c.runFor(time.Second)
	c.submitWrite(follower, 0)
	c.runUntilIdle()
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}

func TestCheckpointArchivesEntriesOfLaggingMember(t *testing.T) {
	c := newTestCluster(t)
	c.members[1].isDisconnected = true
	c.submitWrite(c.leader, 0)
	c.runUntilIdle()

	checkpoint := c.leader.BeginCheckpoint(c.leader.flushStore)
	require.Positive(t, checkpoint.RunStep(1<<20, 0))
	require.False(t, checkpoint.HasVisitedAll())
	checkpoint.RunStep(1<<20, 0)
	checkpoint.FlushState(c.leader.EndCheckpoint)
	c.runUntilIdle()
	require.Nil(t, c.leader.checkpoint)
	state, _ := c.leader.store.GetShardState(0)
	require.Equal(t, c.leader.GetGroup(0).GetCommitIndex(), state.ArchiveLast)
	require.Equal(t, state.ArchiveLast+1, c.leader.GetGroup(0).GetFirstIndex())
}

func TestOnlyNewEntriesCauseBackpressure(t *testing.T) {
	c := newTestCluster(t)
	c.secondary.isDisconnected, c.members[1].isDisconnected = true, true
	put := command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, command.MaxValueSize)}}}
	request := command.Request{Command: command.AppendCommand(nil, &put), Responder: c}
	submitLargeWrite := func() {
		c.leader.SubmitRequests(request)
		c.leader.FlushReplicas()
	}
	for range 90 {
		submitLargeWrite()
		c.runUntilIdle()
	}

	c.leader.BeginCheckpoint(c.leader.flushStore).RunStep(1<<20, 0)
	require.Greater(t, c.leader.log.GetBacklogCount(), maxLogBacklogCount)
	submitLargeWrite()
	require.Empty(t, c.responses, "the entries that a checkpoint logs again must cause no refusal")

	c.runUntilIdle()
	for writeCount := 0; len(c.responses) == 0; writeCount++ { // No log write starts during this loop.
		require.Less(t, writeCount, 70)
		submitLargeWrite()
	}
	require.Equal(t, command.CodeOverloaded, c.takeResponse().Code)
}

// FuzzReceiveShardMessages checks that no payload creates a replica of another store or of an unknown shard.
func FuzzReceiveShardMessages(f *testing.F) {
	localStore, senderStore := base.MakeStoreID(1, 1), base.MakeStoreID(2, 1)
	payload := slices.Clip(appendMessageItem([]byte{0}, 1, &raft.Message{
		Type: raft.MessageAppend, From: base.MakeReplicaID(senderStore, 1), To: base.MakeReplicaID(localStore, 2),
		Term: 1, Index: 1, LogTerm: 1,
		Entries: []raft.Entry{{Index: 2, Term: 1, Data: []byte("data")}, {Index: 3, Term: 1, Data: []byte("data")}},
	}))
	f.Add(codec.AppendUint64(append(payload, byte(itemRemovalInquiry), 1), base.MakeReplicaID(senderStore, 1)))
	f.Add(codec.AppendUint64(append(payload, byte(itemRemoved), 1), base.MakeReplicaID(localStore, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := newTestMember(t, testTopology.Nodes[0])
		if err := errors.Join(m.ReceiveFrame(&wire.Header{Kind: wire.KindShardMessages, From: senderStore}, data), m.RouteQueuedMessages()); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
		for r := range m.iterateReplicas {
			require.Less(t, int(r.shard), testShardCount)
			require.Equal(t, localStore, r.group.GetID().GetStore())
		}
	})
}
