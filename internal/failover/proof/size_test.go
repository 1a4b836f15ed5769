package proof

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
	"github.com/puvela/twinkv/internal/recovery/plantransfer"
)

// A plan travels in one request, so that of the largest cluster must fit with every shard affected.
func TestPlanFitsInOneRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	logsByShard, choices := make([][]lineage.ReplicaLog, config.MaxShardCount), []lineage.Choice{}
	cluster := &topology.Topology{}
	for shard := range logsByShard {
		voter := base.NodeID(150 + random.IntN(150))
		log := lineage.ReplicaLog{Shard: base.ShardID(shard), ID: lineagetest.MakeReplica(voter), Committed: raft.ImageMeta{
			EntryID: raft.EntryID{Index: base.LogIndex(random.IntN(1 << 27)), Term: base.Term(1 + random.IntN(50))}, Config: lineagetest.MakeConfig(voter, voter+1),
		}}
		for offset := range random.IntN(3) {
			log.Tail = append(log.Tail, raft.Entry{Index: log.Committed.Index + base.LogIndex(1+offset), Term: log.Committed.Term, Time: 1_800_000_000 + random.Uint32N(2)})
		}
		cluster.Layouts = append(cluster.Layouts, topology.Layout{voter, voter + 1})
		logsByShard[shard], choices = []lineage.ReplicaLog{log}, append(choices, lineage.Choice{Log: log, Partner: lineagetest.MakeReplica(voter + 1)})
	}
	facts := siteFacts{stateBounds: stateBounds{last: 3, highestUsed: 5, highestAcked: 5}, site: lineagetest.SecondarySite}
	plan := &failoverpb.Plan{
		Membership: &controlpb.MembershipRecord{Topology: controlpb.EncodeTopology(cluster)}, Choices: failoverpb.AddChoices(&failoverpb.Choices{}, choices),
		Report: facts.computeVerdict(logsByShard, func(base.NodeID) string { return "west-100" }),
	}
	size := len(failoverpb.NewProposal(1, plan).PackedPlan)
	t.Logf("plan size=%d, packed size=%d", len(controlpb.Marshal(plan)), size)
	require.Less(t, size, command.MaxRequestSize)
}

// Each log in a plan has its shard's earlier recoveries, and so do its retained versions in the report.
func TestPlanWithEveryRecordedRecoveryFitsInStorage(t *testing.T) {
	require.LessOrEqual(t, estimatePackedPlanSize(t, config.MaxShardCount, 2*base.RecoveriesPerGeneration), plantransfer.MaxPlanSize)
}

// estimatePackedPlanSize extrapolates from a sample of the shards, and verifies the limit of the unpacked size.
func estimatePackedPlanSize(t *testing.T, shardCount int, recoveryCount uint32) int {
	const sampleDivisor = 20
	random := rand.New(rand.NewPCG(1, 1))
	logsByShard, choices := make([][]lineage.ReplicaLog, shardCount/sampleDivisor), make([]lineage.Choice, shardCount/sampleDivisor)
	for shard := range choices {
		committed := raft.ImageMeta{EntryID: raft.EntryID{Term: 1}, Config: lineagetest.MakeConfig(3, 4)}
		for number := range recoveryCount {
			committed.Index += base.LogIndex(1 + random.IntN(1<<27))
			recovery := raft.Recovery{Kind: raft.RecoveryMajorityLoss, Term: base.MakeRecoveryTerm(number + 1), Committed: committed.EntryID}
			recovery.Voters = []base.StoreID{base.MakeStoreID(base.NodeID(1+random.IntN(240)), 1), base.MakeStoreID(base.NodeID(1+random.IntN(240)), 1)}
			committed.Term, committed.Config.Recoveries = recovery.Term, append(committed.Config.Recoveries, recovery)
		}
		choices[shard].Log = lineage.ReplicaLog{Shard: base.ShardID(shard), ID: lineagetest.MakeReplica(3), Committed: committed}
		logsByShard[shard] = []lineage.ReplicaLog{choices[shard].Log}
	}
	facts := siteFacts{stateBounds: stateBounds{last: 3, highestUsed: 5, highestAcked: 5}, site: lineagetest.SecondarySite}
	plan := &failoverpb.Plan{
		Membership: &controlpb.MembershipRecord{Topology: &controlpb.TopologyUpdate{ShardCount: uint32(len(choices))}},
		Choices:    failoverpb.AddChoices(&failoverpb.Choices{}, choices),
		Report:     facts.computeVerdict(logsByShard, func(base.NodeID) string { return "west-100" }),
	}
	plan.Report.Fence = &twinkvv1.Fence{}
	proposal := failoverpb.NewProposal(1, plan)
	unpacked, err := proposal.UnpackPlan()
	require.NoError(t, err)
	require.True(t, proto.Equal(plan, unpacked), "packing has changed the plan")
	t.Logf("sample size=%d, packed size=%d", proto.Size(plan), len(proposal.PackedPlan))
	require.LessOrEqual(t, sampleDivisor*proto.Size(plan), failoverpb.MaxUnpackedPlanSize)
	return sampleDivisor * len(proposal.PackedPlan)
}
