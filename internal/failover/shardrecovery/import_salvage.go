package shardrecovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// ImportChunkSize is the data in one request of an import.
const ImportChunkSize = 1 << 20

// OpenStore is a StoppedStore in memory.
type OpenStore interface {
	// LoadReplica can be called once for each shard.
	LoadReplica(base.ShardID) (kv.StoppedReplica, error)
	Close()
}

// UnconfirmedLossError reports shards that were not imported, because no replica can read some of their records.
type UnconfirmedLossError struct {
	Losses map[base.ShardID]recordloss.Loss
	// Token is the ImportOptions.ConfirmLoss for exactly Losses.
	Token string
}

func (e *UnconfirmedLossError) Error() string {
	return fmt.Sprintf("%d shards are left out: no replica can read some of their records", len(e.Losses))
}

// shardCopies are the replicas with data of one shard.
type shardCopies struct {
	best lineage.ReplicaLog
	// isMinority is set unless best is proven to have every committed entry.
	isMinority bool
	// storeIndexes refer to ImportOptions.Stores, and start with the store of best.
	storeIndexes []int
	runningNodes []base.NodeID
	// learner is the running replica that stays a member, or zero. It cannot follow a salvaged image, which may lack records.
	learner base.ReplicaID
	// spareMember is lineage.Choice.SpareMember. It cannot follow a salvaged image either.
	spareMember base.ReplicaID
	// excludedHosts must not have the second voter.
	excludedHosts []base.NodeID
}

func listCopies(ranked []lineage.ReplicaLog, storeIndexes map[base.StoreID]int) *shardCopies {
	copies := &shardCopies{best: ranked[0], excludedHosts: lineage.ListExcludedHosts(ranked)}
	for _, log := range ranked {
		if index, isStored := storeIndexes[log.ID.GetStore()]; isStored {
			copies.storeIndexes = append(copies.storeIndexes, index)
		} else if !log.Committed.IsLogOnly {
			copies.runningNodes = append(copies.runningNodes, log.ID.GetNode())
		}
	}
	return copies
}

// importSalvage imports the shards whose best replica is corrupt, from the records that any replica can read.
type importSalvage struct {
	*importSender
	shards []base.ShardID
	// openStores is parallel to options.Stores. Only those of one shard are open at a time, which bounds the memory.
	openStores []OpenStore
}

// importShards imports the shards that lose no record, and then the others if their losses are confirmed.
func (s *importSalvage) importShards() error {
	losses := map[base.ShardID]recordloss.Loss{}
	failure := s.visitImages(s.shards, func(shard base.ShardID, image *kv.MergedImage) error {
		if len(image.Loss) == 0 {
			return s.sendImage(shard, image)
		}
		losses[shard] = image.Loss
		return nil
	})
	if len(losses) == 0 {
		return failure
	}
	report := s.plan.report
	for _, affected := range report.Shards {
		affected.LostRecords = losses[base.ShardID(affected.Shard)].DescribeRanges()
	}
	if report.LossToken = recordloss.ComputeToken(losses); report.LossToken != s.options.ConfirmLoss {
		return errors.Join(failure, &UnconfirmedLossError{losses, report.LossToken})
	}
	return errors.Join(failure, s.visitImages(slices.Sorted(maps.Keys(losses)), func(shard base.ShardID, image *kv.MergedImage) error {
		if !losses[shard].Covers(image.Loss) {
			return errors.New("the loss has grown since it was listed")
		}
		if err := s.recordLoss(shard, image.Loss); err != nil {
			return fmt.Errorf("record the loss: %w", err)
		}
		return s.sendImage(shard, image)
	}))
}

func (s *importSalvage) recordLoss(shard base.ShardID, loss recordloss.Loss) error {
	placement := s.plan.makePlacement(s.plan.copies[shard].best)
	placement.LostRecords = loss.DescribeRanges()
	if _, err := s.options.PlaceShards(placement); err != nil || !loss.SkipsUndo() {
		return err
	}
	return s.coordinator.RecordSkippedRemoval(shard)
}

func (s *importSalvage) sendImage(shard base.ShardID, image *kv.MergedImage) error {
	if err := s.prepareSalvage(shard); err != nil {
		return err
	}
	log := lineage.EncodeLogs(s.plan.copies[shard].best)
	return image.SendChunks(ImportChunkSize, func(data []byte, isFirst, isLast bool) error {
		return s.sendChunk(shard, &failoverpb.ImportChunk{Log: log, Data: data, First: isFirst, Last: isLast})
	})
}

// visitImages continues after the failure of a shard. Shards with the same stores are consecutive, and share their opening.
func (s *importSalvage) visitImages(shards []base.ShardID, visit func(base.ShardID, *kv.MergedImage) error) (failure error) {
	slices.SortStableFunc(shards, func(a, b base.ShardID) int {
		return slices.Compare(s.plan.copies[a].storeIndexes, s.plan.copies[b].storeIndexes)
	})
	s.openStores = make([]OpenStore, len(s.options.Stores))
	defer s.closeStoresExcept(nil)
	for _, shard := range shards {
		image, err := s.mergeCopies(s.plan.copies[shard])
		if err == nil {
			err = errors.Join(visit(shard, image), image.Close())
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("shard=%d has a corrupt replica, and is not imported: %w", shard, err))
		}
	}
	return failure
}

func (s *importSalvage) closeStoresExcept(indexes []int) {
	for index, store := range s.openStores {
		if store != nil && !slices.Contains(indexes, index) {
			store.Close()
			s.openStores[index] = nil
		}
	}
}

func (s *importSalvage) mergeCopies(copies *shardCopies) (*kv.MergedImage, error) {
	s.closeStoresExcept(copies.storeIndexes)
	var stopped []kv.StoppedReplica
	for _, index := range copies.storeIndexes {
		if s.openStores[index] == nil {
			store, err := s.options.Stores[index].Open()
			if err != nil {
				return nil, err
			}
			s.openStores[index] = store
		}
		replica, err := s.openStores[index].LoadReplica(copies.best.Shard)
		if err != nil {
			return nil, err
		}
		stopped = append(stopped, replica)
	}
	var running []*replicamerge.Source
	for _, node := range s.view.ListNodes() {
		if !slices.Contains(copies.runningNodes, node.ID) {
			continue
		}
		source, err := s.options.SurveyReplica(&node, copies.best.Shard)
		if err != nil {
			return nil, fmt.Errorf("survey node %s: %w", node.Name, err)
		}
		if source != nil {
			running = append(running, source)
		}
	}
	return kv.MergeStoppedReplicas(copies.best.Shard, stopped, running)
}
