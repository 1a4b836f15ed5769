package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func (f *fixture) promoteAndRejoin() {
	site := f.GetTopology().PrimarySite
	f.PromoteAfterLoss(site, promotion.PromoteOptions{})
	f.Rejoin(site)
	f.WaitUntilSettled()
	f.RunFor(5 * time.Second)
}

func (f *fixture) switchOver() {
	site := f.GetTopology().PrimarySite.GetOther()
	f.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[site]})
	simtest.WaitForSwitchoverEnd(f.Cluster, site)
	f.WaitUntilSettled()
}

// recoveries move the first nodes that a consumer asks further and further from those of its cursor's generation.
var recoveries = map[string]func(f *fixture){
	"none":      func(*fixture) {},
	"promotion": (*fixture).promoteAndRejoin,
	"failback": func(f *fixture) {
		f.promoteAndRejoin()
		f.switchOver()
	},
	"three promotions and a restart": func(f *fixture) {
		for range 3 {
			f.promoteAndRejoin()
		}
		simtest.CutPowerOfAll(f.Processes)
		simtest.StartAllExcept(f.Cluster)
		f.WaitUntilSettled()
	},
}

func runRecoveries(t *testing.T, script func(f *fixture, runRecovery func(*fixture))) {
	t.Parallel()
	for name, runRecovery := range recoveries {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, sim.Options{NodeCount: 2, ShardCount: 1}, func(f *fixture) { script(f, runRecovery) })
		})
	}
}

func TestStartFromCopiedDisksEndsLaterCursor(t *testing.T) {
	runRecoveries(t, func(f *fixture, runRecovery func(*fixture)) {
		consumer := f.StartConsumer(expectError(feedreader.ErrLost))
		var backups []sim.Backup
		for _, p := range f.Processes {
			backups = append(backups, p.CopyDisk())
		}
		f.RunFor(10 * time.Second)
		consumer.Stop()
		simtest.CutPowerOfAll(f.Processes)
		for index, p := range f.Processes {
			p.RestoreDisk(backups[index])
		}
		simtest.StartAllExcept(f.Cluster)
		f.RunFor(30 * time.Second)
		runRecovery(f)
		consumer.Start()
		f.waitForError(consumer)
	})
}

// Two runs of one seed restart from equal disks, and then execute different transfers.
func TestKnownIssueStartFromCopiedDisksReusesChangeID(t *testing.T) {
	t.Parallel()
	changeIDs := make(chan string, 2)
	t.Run("starts", func(t *testing.T) {
		for _, requestID := range []string{"lost", "later"} {
			t.Run(requestID, func(t *testing.T) {
				runSchedule(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(f *fixture) {
					consumer := f.StartConsumer(Options{})
					simtest.CutPowerOfAll(f.Processes)
					simtest.StartAllExcept(f.Cluster)
					f.WaitUntilSettled()
					credit := command.Write{Key: append(f.GetKeyPrefix(1), "note"...), Value: []byte("1")}
					transfer := command.Command{RequestID: []byte(requestID), Writes: []command.Write{credit, f.MakePut("note", 10)}}
					f.FindLeader(1).SubmitRequest(command.Request{Shard: 1, Command: command.AppendCommand(nil, &transfer), IsMultiTag: true}, func(*command.Response) {})
					f.PollUntil("the change", time.Minute, func() bool { return len(consumer.ListChanges()) > 0 })
					changeIDs <- consumer.ListChanges()[0].ID
				})
			})
		}
	})
	require.Len(t, changeIDs, 2)
	lostID, laterID := <-changeIDs, <-changeIDs
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, lostID, laterID) })
}

func TestBacklogOfEarlierGenerationHasItsCursors(t *testing.T) {
	runRecoveries(t, func(f *fixture, runRecovery func(*fixture)) {
		consumer := f.StartConsumer(Options{})
		consumer.Stop()
		start := consumer.GetSnapshot()
		f.CommitTransaction(f.MakePut("note", 100))
		f.RunFor(5 * time.Second)
		runRecovery(f)
		consumer.Start()
		f.WaitUntil("the next cursor", time.Minute, func() bool { return consumer.GetSnapshot() != start })
		require.Equal(t, start.Generation, consumer.GetSnapshot().Generation)
		consumer.CheckCompleteness()
		require.Len(t, consumer.ListChanges(), 1)
	})
}

// submitPuts sends puts to the leader of shard 0, each in its own entry, and waits for no response.
func (f *fixture) submitPuts(name string) {
	for index := range 20 {
		put := command.Command{RequestID: fmt.Append(nil, name, index), Writes: []command.Write{f.MakePut(fmt.Sprint(name, index), 10)}}
		f.FindLeader(0).SubmitRequest(command.Request{Command: command.AppendCommand(nil, &put)}, func(*command.Response) {})
	}
}

// callWhen polls condition while the script continues, and then calls action once.
func (f *fixture) callWhen(condition func() bool, action func()) {
	if condition() {
		action()
		return
	}
	f.Schedule(100*time.Microsecond, func() { f.callWhen(condition, action) })
}

// hasRecoveredLeader reports whether a forced replica leads shard 0, and has committed its log.
func (f *fixture) hasRecoveredLeader() bool {
	leader := f.FindLeader(0)
	if leader == nil {
		return false
	}
	last := leader.GetGroup(0).GetLastID()
	return last.Term.GetRecoveryNumber() > 0 && leader.GetGroup(0).GetCommitIndex() >= last.Index
}

// submitTransferUntilPrepared returns once the secondary voter of shard 0 has the prepare of a transfer whose home is shard 1.
func (f *fixture) submitTransferUntilPrepared() {
	credit := command.Write{Key: append(f.GetKeyPrefix(1), "note"...), Value: []byte("1")}
	transfer := command.Command{RequestID: []byte("transfer"), Writes: []command.Write{credit, f.MakePut("note", 10)}}
	voter := f.GetLayout(0)[2]
	lastIndex := voter.GetGroup(0).GetLastID().Index
	f.FindLeader(1).SubmitRequest(command.Request{Shard: 1, Command: command.AppendCommand(nil, &transfer), IsMultiTag: true}, func(*command.Response) {})
	f.WaitUntil("the prepare in the secondary site", time.Second, func() bool { return voter.GetGroup(0).GetLastID().Index > lastIndex })
}

// The intent of the transfer is open in both sites while they write different puts at the same indexes.
func TestPromotionReusesNoChangeID(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(f *fixture) {
		consumer := f.StartConsumer(Options{IncludesSingleSite: true, MayBePartial: func() bool { return true }})
		f.submitTransferUntilPrepared()
		f.Network.CutLink()
		f.submitPuts("dropped")
		f.WaitUntil("the changes of the outage", time.Minute, func() bool { return len(consumer.ListChanges()) >= 20 })
		f.callWhen(f.hasRecoveredLeader, func() { f.submitPuts("promoted") })
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{KeepsAllWrites: true, ConfirmDataLoss: sim.ClusterName})
		consumer.CheckCompleteness()
		require.Equal(t, base.Generation(2), consumer.GetSnapshot().Generation)
		require.GreaterOrEqual(t, len(consumer.ListChanges()), 20)
	})
}

// The cluster has had no promotion since its upgrade. The intent of the transfer is open while the lost replicas and the
// recovered one write different puts at the same indexes. The Observer fails if two requests have one change ID.
func TestForcedRecoveryAfterUpgradeReusesNoChangeID(t *testing.T) {
	options := sim.Options{NodeCount: 4, ShardCount: 2, Versions: version.Range{Min: version.GetSupported().Min, Max: version.V5}}
	runSchedule(t, options, func(f *fixture) {
		for _, p := range f.Processes {
			p.Kill()
			p.Versions = version.GetSupported()
			p.Start()
			f.RunFor(2 * time.Second)
			f.WaitUntilSettled()
		}
		f.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		f.RunFor(2 * time.Second)
		consumerOptions := expectError(feedreader.ErrLost)
		consumerOptions.IncludesSingleSite, consumerOptions.MayBePartial = true, func() bool { return true }
		consumer, layout := f.StartConsumer(consumerOptions), f.GetLayout(0)
		f.submitTransferUntilPrepared()
		heal := f.Network.CutLink()
		f.submitPuts("lost")
		f.WaitUntil("the changes of the outage", time.Minute, func() bool { return len(consumer.ListChanges()) >= 20 })
		deadNodes := simtest.HoldDownNodes(layout[:2]...)
		heal()
		f.RunFor(5 * time.Second)

		var start base.Snapshot
		f.callWhen(f.hasRecoveredLeader, func() {
			request := command.Request{Shard: command.CoordinatorShard, Query: command.Query{Kind: command.QueryCreateSnapshot}}
			f.FindLeader(0).SubmitRequest(request, func(*command.Response) {})
			survivor := layout[topology.SlotSecondaryVoter]
			f.callWhen(func() bool {
				start = survivor.GetNode().GetSnapshotCatalog().GetNewest()
				recoveredEpoch := survivor.GetShardState(0).RecoveredEpoch
				return recoveredEpoch != 0 && start.Epoch > recoveredEpoch && f.FindLeader(0) != nil
			}, func() { f.submitPuts("recovered") })
		})
		simtest.RecoverShards(f.Cluster, t, deadNodes)
		f.RunFor(5 * time.Second)
		for _, change := range f.readChanges(consumer.client, start, 20) {
			f.checkChangeID(change)
		}
	})
}

// readChanges returns at least count changes after start, including those of a single site.
func (f *fixture) readChanges(client *sim.RoutedClient, start base.Snapshot, count int) (changes []*feedreader.Change) {
	reader := feedreader.New(client.Router, feedreader.Options{Start: feedreader.Cursor{Snapshot: start}, IncludesSingleSite: true, Wake: func() {}})
	defer reader.Close()
	f.PollUntil("the changes", time.Minute, func() bool {
		events, err := reader.Poll()
		if err != nil {
			f.Failf("feed: %v", err)
		}
		for _, event := range events {
			if event.Change != nil {
				changes = append(changes, event.Change)
			}
		}
		return len(changes) >= count
	})
	return changes
}
