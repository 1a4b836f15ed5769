package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// stalledSwitchover has made west the primary site, and both west replicas of shard other are down. So only east can commit
// the entries of that shard, and its snapshots advance the floor. Shards home and third have all their replicas.
type stalledSwitchover struct {
	*fixture
	failedNodes []*sim.Process
}

// runStalledSwitchover starts script while the cluster is still in sync.
func runStalledSwitchover(t *testing.T, script func(s *stalledSwitchover)) {
	runStalledSwitchoverAfter(t, func(*fixture) {}, script)
}

func runStalledSwitchoverAfter(t *testing.T, setUp func(f *fixture), script func(s *stalledSwitchover)) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(f *fixture) {
		setUp(f)
		otherLayout := f.GetLayout(f.other)
		s := &stalledSwitchover{f, otherLayout[topology.SlotSecondaryVoter:]}
		f.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		f.WaitUntil("the new primary site", time.Minute, func() bool { return f.GetTopology().PrimarySite == simtest.West })
		simtest.HoldDownNodes(s.failedNodes...)
		var intactShards []base.ShardID
		for shard := range base.ShardID(f.Options.ShardCount) {
			isAffected := func(p *sim.Process) bool { return !p.IsRunning() || p == otherLayout[topology.SlotLeader] }
			if layout := f.GetLayout(shard); !slices.ContainsFunc(layout[:], isAffected) {
				intactShards = append(intactShards, shard)
			}
		}
		f.home, f.third = intactShards[0], intactShards[1]
		script(s)
	})
}

// waitForAsyncFloor returns once the floor advances in async. It needs a blocked entry of shard other.
func (s *stalledSwitchover) waitForAsyncFloor() {
	s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
	require.True(s.t, s.retryRequest(requireBothSites(s.makeTransfer(s.third, 0))).BothSites)
}

func (s *stalledSwitchover) makeTransfer(target base.ShardID, amount int64) command.Request {
	return s.makeRequest(command.Command{Writes: []command.Write{s.makeAddition(s.home, 0), s.makeAddition(target, amount)}})
}

func requireBothSites(request command.Request) command.Request {
	request.RequireBothSites = true
	return request
}

// requireResultAfterPrimaryCopy requires that started gets its result only once the west replicas of shard other have returned.
func (s *stalledSwitchover) requireResultAfterPrimaryCopy(started *call, expected command.Status) {
	for range 2 { // The floor passes the epoch of started.
		require.True(s.t, s.retryRequest(requireBothSites(s.makeTransfer(s.third, 0))).BothSites)
	}
	require.True(s.t, s.GetSummary().SwitchoverRunning)
	require.Nil(s.t, started.response, "the primary site lacks the entries of a participant")
	s.Network.Filter = nil
	for _, p := range s.failedNodes {
		simtest.Release(p)
	}
	response := s.retryRequest(started.request)
	require.Equal(s.t, expected, response.Result.Status)
	require.True(s.t, response.BothSites)
}

func TestBothSitesResultWaitsForPrimaryCopyOfEachPart(t *testing.T) {
	t.Parallel()
	runInAsync := func(name string, expected command.Status, startCall func(s *stalledSwitchover) *call) {
		t.Run(name, func(t *testing.T) {
			runStalledSwitchover(t, func(s *stalledSwitchover) {
				s.startWrite(s.makeAddition(s.other, 1))
				s.waitForAsyncFloor()
				s.requireResultAfterPrimaryCopy(startCall(s), expected)
			})
		})
	}
	runInAsync("first call", command.StatusApplied, func(s *stalledSwitchover) *call {
		return s.startCall(requireBothSites(s.makeTransfer(s.other, 30)))
	})
	runInAsync("retry joins attempt", command.StatusApplied, func(s *stalledSwitchover) *call {
		return s.startCall(requireBothSites(s.startCall(s.makeTransfer(s.other, 30)).request))
	})
	runInAsync("retry replays result", command.StatusApplied, func(s *stalledSwitchover) *call {
		transfer := s.startCall(s.makeTransfer(s.other, 30))
		s.requireApplied(transfer)
		s.RunFor(100 * time.Millisecond)
		return s.startCall(requireBothSites(transfer.request))
	})
	runInAsync("rejection", command.StatusOutOfBounds, func(s *stalledSwitchover) *call {
		s.requireApplied(s.startWrite(s.makePut(s.other, 0)))
		return s.startCall(requireBothSites(s.makeTransfer(s.other, -30)))
	})
}

// The prepare of shard other has an epoch of sync, and commits in async. A consistent promotion of west keeps all those epochs
// without a snapshot, so the floor does not protect the transaction.
func TestBothSitesRetryOfPrepareFromSyncWaitsForPrimaryCopy(t *testing.T) {
	runStalledSwitchover(t, func(s *stalledSwitchover) {
		s.RunFor(time.Second)
		transfer := s.startCall(s.makeTransfer(s.other, 30))
		s.RunFor(100 * time.Millisecond)
		require.Nil(t, transfer.response)
		require.Equal(t, base.ModeSync, s.GetStateID().GetMode())
		retry := s.startCall(requireBothSites(transfer.request))
		s.requireApplied(transfer)
		s.requireResultAfterPrimaryCopy(retry, command.StatusApplied)
	})
}

// isolateFromControllers cuts the leader of shard other off when west becomes the primary site, so it takes east for that.
func isolateFromControllers(f *fixture) {
	leader, isIsolated := f.FindLeader(f.other), false
	f.Network.Filter = func(frame *sim.Frame) bool {
		if frame.Header.Kind != wire.KindControl || frame.From != leader && frame.To != leader {
			return true
		}
		var envelope controlpb.Envelope
		require.NoError(f.t, proto.Unmarshal(frame.Payload, &envelope))
		isIsolated = isIsolated || envelope.GetDirective().GetTopology().GetPrimarySite() == uint32(simtest.West)
		return !isIsolated || envelope.Query != nil || envelope.Answer != nil // Its peers renew its serving lease.
	}
}

func TestParticipantWithOutdatedTopologyConfirmsNoPrimaryCopy(t *testing.T) {
	runStalledSwitchoverAfter(t, isolateFromControllers, func(s *stalledSwitchover) {
		s.startWrite(s.makeAddition(s.other, 1))
		s.waitForAsyncFloor()
		require.Equal(t, simtest.East, s.FindLeader(s.other).GetNode().GetTopology().PrimarySite)
		s.requireResultAfterPrimaryCopy(s.startCall(requireBothSites(s.makeTransfer(s.other, 30))), command.StatusApplied)
	})
}

// The write of one shard commits in async. Its leader finds the copy in east, and then receives the floor, which also describes east.
func TestCopyInPreviousPrimarySiteDoesNotProveBothSites(t *testing.T) {
	runStalledSwitchoverAfter(t, isolateFromControllers, func(s *stalledSwitchover) {
		leader := s.FindLeader(s.other)
		s.WaitUntil("async", time.Minute, func() bool { return s.GetStateID().GetMode() == base.ModeAsync })
		require.Equal(t, base.ModeSync, leader.GetNode().GetIdentity().StateID.GetMode())
		write := s.startCall(requireBothSites(s.makeRequest(command.Command{Writes: []command.Write{s.makeAddition(s.other, 1)}})))
		s.waitForAsyncFloor()
		require.Equal(t, simtest.East, leader.GetNode().GetTopology().PrimarySite)
		require.Nil(t, write.response)
		s.Network.Filter = nil
		require.True(t, s.waitForResponse(write).Code.IsOutcomeUnknown(), "the primary site lacks the entry")
		for _, p := range s.failedNodes {
			simtest.Release(p)
		}
		require.True(t, s.retryRequest(write.request).BothSites)
	})
}

// The leader accepts the scan in sync. It waits for an intent, and then sees a write that has committed in async. The client
// would confirm a Deferral at another leader, whose floor describes east too.
func TestLeaderWithOutdatedTopologyDefersNoScan(t *testing.T) {
	var votes *rule
	setUp := func(f *fixture) {
		votes = f.dropVotes(f.other)
		f.startTransfer(f.third, f.other, 30)
		f.waitForDrop(votes)
		dropVote := f.Network.Filter
		isolateFromControllers(f)
		leader, dropControl := f.FindLeader(f.other), f.Network.Filter
		f.Network.Filter = func(frame *sim.Frame) bool { return dropVote(frame) && (frame.From == leader || dropControl(frame)) }
	}
	runStalledSwitchoverAfter(t, setUp, func(s *stalledSwitchover) {
		leader := s.FindLeader(s.other)
		require.Equal(t, base.ModeSync, leader.GetNode().GetIdentity().StateID.GetMode())
		query := command.Query{Kind: command.QueryScan, Key: s.GetKeyPrefix(s.other), Limit: 10}
		scan := s.startCall(command.Request{Shard: s.other, Query: query, RequireBothSites: true, AllowsDeferral: true})
		write := s.startWrite(command.Write{Key: append(s.GetKeyPrefix(s.other), "async"...), Value: []byte("only in east")})
		votes.release()
		s.requireApplied(write)
		response := s.waitForResponse(scan)
		require.Equal(t, simtest.East, leader.GetNode().GetTopology().PrimarySite)
		require.Equal(t, base.ModeAsync, write.response.StateID.GetMode())
		require.NotEqual(t, command.CodeOK, response.Code, "the primary site lacks the entry of response=%+v", response)
		for _, p := range s.failedNodes {
			simtest.Release(p)
		}
	})
}
