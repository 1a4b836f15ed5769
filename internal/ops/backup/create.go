package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// Create copies the cluster into directory, which must be empty.
func Create(ctx context.Context, source Cluster, directory disk.FS, options Options) (*Summary, error) {
	if names, err := directory.ListFiles(); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("the directory is not empty: it holds %q", names[0])
	}
	m := &manifest{Summary: Summary{FormatVersion: FormatVersion, StartedAt: time.Now().UTC()}}
	leaders, err := newLeaderFinder(ctx, source, options)
	if err != nil {
		return nil, err
	}
	defer leaders.closeConnections()
	m.ClusterID, m.Generation = fmt.Sprintf("%016x", leaders.topology.ClusterID), uint32(leaders.topology.Generation)
	m.ShardCount, m.Shards = len(leaders.topology.Layouts), make([]shardEntry, len(leaders.topology.Layouts))
	limiter := options.makeLimiter()
	copyShard := func(ctx context.Context, shard int) (Totals, error) {
		err := leaders.callLeader(ctx, shard, func(attempt *leaderAttempt) (err error) {
			m.Shards[shard], err = exportShard(ctx, attempt, directory, limiter)
			return err
		})
		return m.Shards[shard].Totals, err
	}
	return &m.Summary, source.runAudited(ctx, m.formatName(), func() (Totals, error) {
		if err := options.runShards(ctx, "copied", m.ShardCount, copyShard); err != nil {
			return Totals{}, err
		}
		m.FinishedAt, m.Totals = time.Now().UTC(), m.computeTotals()
		return m.Totals, writeManifest(directory, m)
	})
}

func exportShard(ctx context.Context, attempt *leaderAttempt, directory disk.FS, limiter *rate.Limiter) (shardEntry, error) {
	stream, err := attempt.client.CopyShard(attempt.ctx, attempt.target)
	if err != nil {
		return shardEntry{}, err
	}
	return writeShardFile(directory, int(attempt.target.Shard), func() (*adminpb.CopyShardResponse, error) {
		attempt.silenceTimer.Reset(responseTimeout)
		response, err := stream.Recv()
		attempt.silenceTimer.Stop()
		if err != nil {
			return nil, err
		}
		return response, limiter.WaitN(ctx, proto.Size(response))
	})
}
