package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// MaxApplyTimeout is the highest value of Options.ApplyTimeout.
const MaxApplyTimeout = adminpb.MaxApplyTimeout

const (
	// shardsPerNode sizes a round: each node holds about four times as many snapshots at once.
	shardsPerNode = 32
	// passCount is how often a shard is tried with the same members. A leader change or a snapshot can skip the token's entry.
	passCount = 3
)

// Options configure CompareReplicas.
type Options struct {
	// Dial connects to the gRPC address of a storage node.
	Dial func(address string) (*grpc.ClientConn, error)
	// Shards selects shards. Empty selects all.
	Shards []uint32
	// AllowSingleSite lets a shard match whose members are all in one site.
	AllowSingleSite bool
	// ApplyTimeout bounds the wait for a node to answer, and for a replica to reach the compared index.
	ApplyTimeout time.Duration
	// ReportProgress, if not nil, receives the number of decided shards after each round.
	ReportProgress func(decidedCount, shardCount int)
}

type storageNode struct {
	id     uint32
	name   string
	site   string
	client adminpb.VerifierClient
	// err is the node's last failure. Such a node is left out until the next pass.
	err error
}

// CompareReplicas verifies the cluster that status describes. Nodes that fail are part of the Report.
func CompareReplicas(ctx context.Context, status *twinkvv1.Status, options Options) (*Report, error) {
	var nodes []*storageNode
	for _, described := range status.Nodes {
		if described.Role != "storage" || described.State == "removed" {
			continue
		}
		connection, err := options.Dial(described.GrpcAddress)
		if err != nil {
			return nil, fmt.Errorf("node=%s: %w", described.Name, err)
		}
		defer connection.Close()
		nodes = append(nodes, &storageNode{id: described.Id, name: described.Name, site: described.Site, client: adminpb.NewVerifierClient(connection)})
	}
	shards := slices.Compact(slices.Sorted(slices.Values(options.Shards)))
	for shard := uint32(0); len(options.Shards) == 0 && shard < status.ShardCount; shard++ {
		shards = append(shards, shard)
	}
	// Consecutive shards share their nodes, so a round of them would leave the other nodes idle.
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	report := &Report{ShardCount: len(shards), Shards: []ShardReport{}, NodeErrors: []string{}}
	attempts := map[uint32]failedAttempts{}
	for pass := 1; len(shards) > 0; pass++ {
		var undecided []uint32
		for _, target := range nodes {
			target.err = nil
		}
		for round := range slices.Chunk(shards, min(shardsPerNode*max(len(nodes), 1), adminpb.MaxRoundShardCount)) {
			replicas := runRound(ctx, nodes, round, options.ApplyTimeout)
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			for _, shard := range round {
				compared := compareShard(shard, replicas[shard], nodes, options.AllowSingleSite)
				if compared.Outcome == OutcomeIncomplete {
					attempts[shard] = attempts[shard].addFailure(replicas[shard])
				}
				if compared.Outcome == OutcomeIncomplete && attempts[shard].count < passCount && pass < maxPassCount {
					undecided = append(undecided, shard)
				} else {
					report.addShard(compared)
				}
			}
			if options.ReportProgress != nil {
				options.ReportProgress(report.MatchingCount+len(report.Shards), report.ShardCount)
			}
		}
		shards = undecided
	}
	slices.SortFunc(report.Shards, func(a, b ShardReport) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, target := range nodes {
		if target.err != nil {
			report.NodeErrors = append(report.NodeErrors, fmt.Sprintf("%s: %v", target.name, target.err))
		}
	}
	return report, nil
}

type replicaChecksum struct {
	node *storageNode
	*adminpb.ReplicaChecksum
}

// runRound returns the checksums of the replicas that answered, by shard.
func runRound(ctx context.Context, nodes []*storageNode, shards []uint32, applyTimeout time.Duration) map[uint32][]replicaChecksum {
	request := &adminpb.ComputeChecksumsRequest{Token: rand.Uint64(), Shards: shards, ApplyTimeoutMs: applyTimeout.Milliseconds()}
	responses := make([]*adminpb.ComputeChecksumsResponse, len(nodes))
	var starting, running sync.WaitGroup
	starting.Add(len(nodes))
	for i, target := range nodes {
		running.Go(func() {
			waitForAll := sync.OnceFunc(func() {
				starting.Done()
				starting.Wait()
			})
			defer waitForAll()
			if target.err == nil {
				responses[i], target.err = target.fetchChecksums(ctx, request, waitForAll)
			}
		})
	}
	running.Wait()
	replicas := map[uint32][]replicaChecksum{}
	for i, response := range responses {
		for _, checksum := range response.GetChecksums() {
			replicas[checksum.Shard] = append(replicas[checksum.Shard], replicaChecksum{nodes[i], checksum})
		}
	}
	return replicas
}

// fetchChecksums calls waitForAll between its two requests, so that no node misses the token.
func (n *storageNode) fetchChecksums(ctx context.Context, request *adminpb.ComputeChecksumsRequest, waitForAll func()) (*adminpb.ComputeChecksumsResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := time.Duration(request.ApplyTimeoutMs) * time.Millisecond
	timer := time.AfterFunc(startTimeout, cancel)
	stream, err := n.client.ComputeChecksums(ctx)
	if err == nil {
		_ = stream.Send(request) // Recv returns the cause of a failure.
		_, err = stream.Recv()
	}
	if !timer.Stop() {
		return nil, fmt.Errorf("no answer within %s", startTimeout)
	} else if err != nil {
		return nil, err
	}
	waitForAll()
	_ = stream.Send(&adminpb.ComputeChecksumsRequest{})
	response, err := stream.Recv()
	if response.GetIsDiskStalled() {
		return nil, adminpb.ErrDiskStalled
	}
	return response, err
}
