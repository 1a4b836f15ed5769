package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/server/hotspot"
)

const defaultUsageLimit = 10

// GetUsage omits the keys that the caller may not read.
func (s *Service) GetUsage(ctx context.Context, request *twinkvv1.GetUsageRequest) (*twinkvv1.Usage, error) {
	usage, err := s.measureUsage(ctx, request)
	if err != nil {
		return nil, err
	}
	guard := access.GetGuard(ctx)
	usage.HotKeys = slices.DeleteFunc(usage.HotKeys, func(key *twinkvv1.HotKey) bool { return !guard.CanRead(key.KeyBytes) })
	return usage, nil
}

// measureUsage asks every storage node directly, so it needs no controller.
func (s *Service) measureUsage(ctx context.Context, request *twinkvv1.GetUsageRequest) (*twinkvv1.Usage, error) {
	current := s.node.GetTopology()
	if current == nil || len(current.Layouts) == 0 {
		return nil, errNoShardMap
	}
	limit := cmp.Or(request.Limit, defaultUsageLimit)
	if request.LocalOnly {
		return s.measureLocalUsage(ctx, current, limit)
	}
	var parts []*twinkvv1.Usage
	for _, result := range callStorageNodes(ctx, s, current, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.Usage, error) {
		return admin.GetUsage(ctx, &twinkvv1.GetUsageRequest{Limit: limit, LocalOnly: true})
	}) {
		if result.err != nil {
			cause := fmt.Sprintf("%s: %s", status.Code(result.err), status.Convert(result.err).Message())
			failed := &twinkvv1.NodeUsage{Name: result.node.Name, Site: current.SiteNames[result.node.Site], Error: cause}
			result.value = &twinkvv1.Usage{Partial: true, Nodes: []*twinkvv1.NodeUsage{failed}}
		}
		parts = append(parts, result.value)
	}
	merged := mergeUsages(len(current.Layouts), limit, parts...)
	nameExpectedLeaders(current, merged)
	return merged, nil
}

// nameExpectedLeaders gives each hot entry without a node the first node of its shard's layout that has answered.
func nameExpectedLeaders(current *topology.Topology, usage *twinkvv1.Usage) {
	findLeader := func(shard uint32) string {
		for _, id := range current.Layouts[shard] {
			node := current.FindNode(id)
			if node != nil && slices.ContainsFunc(usage.Nodes, func(n *twinkvv1.NodeUsage) bool { return n.Name == node.Name && n.Error == "" }) {
				return node.Name
			}
		}
		return ""
	}
	for _, shard := range usage.HotShards {
		if shard.Node == "" {
			shard.Node = findLeader(shard.Shard)
		}
	}
	for _, key := range usage.HotKeys {
		if key.Node == "" {
			key.Node = findLeader(key.Shard)
		}
	}
}

func (s *Service) measureLocalUsage(ctx context.Context, current *topology.Topology, limit uint32) (*twinkvv1.Usage, error) {
	var storage diskhealth.Measurements
	var ledShards []base.ShardID
	err := s.thread.Call(ctx, func() {
		storage, ledShards = s.node.CollectMeasurements().Storage, s.node.ListLedShards(len(current.Layouts))
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	self, sizes, report := s.options.Self, s.sizes.listSizes(ctx, ledShards), s.options.Sampler.ComputeReport(time.Now())
	// The home of a multi-tag transaction reports its writes in shards that other nodes lead.
	nameNode := func(shard uint32, rate *twinkvv1.RequestRate) string {
		if rate.GetWritesPerSecond() > 0 && int(shard) < len(current.Layouts) && !slices.Contains(ledShards, base.ShardID(shard)) {
			return ""
		}
		return self.Name
	}
	for _, shard := range report.Shards {
		shard.Node = nameNode(shard.Shard, shard.Rate)
	}
	for _, key := range report.Keys {
		key.Node = nameNode(key.Shard, key.Rate)
	}
	for _, size := range sizes {
		size.Node = self.Name
	}
	disk := &twinkvv1.DiskUsage{
		TotalBytes: storage.Disk.TotalSize, FreeBytes: storage.Disk.FreeSize, WritableBytes: storage.Disk.GetWritableSize(),
		StateBytes: storage.Engine.FileSize, CompactionDebtBytes: storage.Engine.CompactionDebt,
		Level0SublevelCount: uint32(storage.Engine.RunCount), UsedBytes: new(storage.Disk.UsedSize),
	}
	return mergeUsages(len(current.Layouts), limit, &twinkvv1.Usage{
		MeasuredShardCount: uint32(len(sizes)), HotShards: report.Shards, HotKeys: report.Keys, LargestShards: sizes,
		Nodes: []*twinkvv1.NodeUsage{{Name: self.Name, Site: current.SiteNames[self.Site], Rate: report.Total, Disk: disk}},
	}), nil
}

func (s *Service) estimateShardSizes(ctx context.Context, shards []base.ShardID) ([]int64, error) {
	return awaitResult(ctx, s.thread, func(done func([]int64)) { s.node.EstimateShardSizes(shards, done) })
}

// mergeUsages takes ownership of parts, and keeps the first limit entries of each list.
func mergeUsages(shardCount int, limit uint32, parts ...*twinkvv1.Usage) *twinkvv1.Usage {
	merged := &twinkvv1.Usage{ShardCount: uint32(shardCount)}
	for _, part := range parts {
		merged.Partial = merged.Partial || part.Partial
		// During an election, two nodes can report one shard.
		merged.MeasuredShardCount = min(merged.MeasuredShardCount+part.MeasuredShardCount, merged.ShardCount)
		merged.HotShards = append(merged.HotShards, part.HotShards...)
		merged.HotKeys = append(merged.HotKeys, part.HotKeys...)
		merged.LargestShards = append(merged.LargestShards, part.LargestShards...)
		merged.Nodes = append(merged.Nodes, part.Nodes...)
	}
	slices.SortFunc(merged.LargestShards, func(a, b *twinkvv1.ShardSize) int {
		return cmp.Or(cmp.Compare(b.SizeBytes, a.SizeBytes), cmp.Compare(a.Shard, b.Shard))
	})
	merged.LargestShards = truncateList(merged.LargestShards, limit)
	merged.HotShards = truncateList(hotspot.MergeEntries(merged.HotShards, (*twinkvv1.HotShard).GetShard), limit)
	merged.HotKeys = truncateList(hotspot.MergeEntries(merged.HotKeys, (*twinkvv1.HotKey).GetQuotedKey), limit)
	return merged
}

func truncateList[T any](list []T, limit uint32) []T { return list[:min(len(list), int(limit))] }
