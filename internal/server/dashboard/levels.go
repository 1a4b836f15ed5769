package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/dashboard/dashboardpb"
)

// The levels of a shard, one character each. assets/shard-map.js has their legend. If a deposed leader and
// its successor both report a shard, the higher level wins.
const (
	levelUnknown byte = '0' + iota
	levelNoMajority
	levelCurrent
	levelSmallLag
	levelMediumLag
	levelLargeLag
	levelBlocked
)

const (
	mediumLagEntryCount = 100
	largeLagEntryCount  = 10_000
	// collectTimeout bounds the wait for the other nodes, and cacheDuration how often they are asked.
	collectTimeout = time.Second
	cacheDuration  = time.Second
)

func computeLevel(state node.LeaderState) byte {
	switch {
	case state.IsBlocked:
		return levelBlocked
	case !state.IsServing:
		return levelNoMajority
	case !state.IsLagging:
		return levelCurrent
	case state.LagEntryCount < mediumLagEntryCount:
		return levelSmallLag
	case state.LagEntryCount < largeLagEntryCount:
		return levelMediumLag
	default:
		return levelLargeLag
	}
}

type levelService struct {
	dashboardpb.UnimplementedDashboardServer
	source Source
}

func (s *levelService) ListShardLevels(ctx context.Context, _ *dashboardpb.ListShardLevelsRequest) (*dashboardpb.ListShardLevelsResponse, error) {
	states, err := s.source.GetLeaderStates(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	response := &dashboardpb.ListShardLevelsResponse{}
	if current := s.source.GetTopology(); current != nil {
		response.ClusterId, response.Generation = uint64(current.ClusterID), uint32(current.Generation)
	}
	for _, state := range states {
		response.Shards, response.Levels = append(response.Shards, uint32(state.Shard)), append(response.Levels, computeLevel(state))
	}
	return response, nil
}

// survey is what the storage nodes answer when this node asks them directly.
type survey struct {
	// Levels has one character for each shard.
	Levels         string   `json:"levels"`
	ReachableNodes []string `json:"reachable_nodes"`
}

// surveyCache lets all viewers share one round of calls.
type surveyCache struct {
	mutex       sync.Mutex
	latest      survey
	collectedAt time.Time
}

func (d *Dashboard) serveSurvey(writer http.ResponseWriter, request *http.Request) {
	d.survey.mutex.Lock()
	if current := d.source.GetTopology(); current != nil && time.Since(d.survey.collectedAt) > cacheDuration {
		d.survey.latest, d.survey.collectedAt = d.collectSurvey(context.WithoutCancel(request.Context()), current), time.Now()
	}
	latest := d.survey.latest
	d.survey.mutex.Unlock()
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(latest) // It fails only if the viewer has gone.
}

// collectSurvey asks every storage node. The shards of a node that does not answer have levelUnknown.
func (d *Dashboard) collectSurvey(ctx context.Context, current *topology.Topology) (result survey) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	responses := make([]*dashboardpb.ListShardLevelsResponse, len(current.Nodes))
	var calls sync.WaitGroup
	for index, member := range current.Nodes {
		if member.Role == topology.RoleStorage && member.State != topology.NodeRemoved {
			endpoints := rpc.Endpoints{Addresses: []string{member.Addresses.GRPC}, TLS: d.tls}
			calls.Go(func() { responses[index], _ = rpc.TryEndpoints(ctx, endpoints, listShardLevels) })
		}
	}
	calls.Wait()
	levels := bytes.Repeat([]byte{levelUnknown}, len(current.Layouts))
	for index, response := range responses {
		if response != nil {
			result.ReachableNodes = append(result.ReachableNodes, current.Nodes[index].Name)
		}
		if response.GetClusterId() != uint64(current.ClusterID) || response.GetGeneration() != uint32(current.Generation) ||
			len(response.Shards) != len(response.Levels) {
			continue
		}
		for index, shard := range response.Shards {
			if int(shard) < len(levels) {
				levels[shard] = max(levels[shard], response.Levels[index])
			}
		}
	}
	result.Levels = string(levels)
	return result
}

func listShardLevels(ctx context.Context, connection *grpc.ClientConn) (*dashboardpb.ListShardLevelsResponse, error) {
	return dashboardpb.NewDashboardClient(connection).ListShardLevels(ctx, &dashboardpb.ListShardLevelsRequest{})
}
