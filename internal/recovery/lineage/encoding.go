package lineage

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// MaxLogBatchSize is the size of the encoded logs after which a request to a node or to the controller takes no more.
const MaxLogBatchSize = 256 << 10

// SplitLogs returns consecutive batches of logs, each of which fits in one request.
func SplitLogs(logs []ReplicaLog) (batches [][]ReplicaLog) {
	for first, size, index := 0, 0, 0; index < len(logs); index++ {
		if size += len(EncodeLogs(logs[index])); size >= MaxLogBatchSize || index+1 == len(logs) {
			batches, first, size = append(batches, logs[first:index+1]), index+1, 0
		}
	}
	return batches
}

// EncodeLogs returns the encoding that messages use for logs.
func EncodeLogs(logs ...ReplicaLog) []byte { return appendLogs(nil, logs) }

// DecodeOfferedLogs is DecodeLogs for logs that must all be of earlier stores of node.
func DecodeOfferedLogs(data []byte, node base.NodeID, shardCount int) ([]ReplicaLog, error) {
	logs, err := DecodeLogs(data, shardCount)
	if index := slices.IndexFunc(logs, func(log ReplicaLog) bool { return log.ID.GetNode() != node }); index >= 0 {
		return nil, fmt.Errorf("node ID=%d offers replica=%s of another node", node, logs[index].ID)
	}
	return logs, err
}

const (
	// In a plan from below version.V5, the encoded shard can have undoTargetBit and heldUndoBit. An epoch then follows
	// the log, which Choice.Undo repeats.
	undoTargetBit = 1 << (32 + iota)
	heldUndoBit
	// positionsBit is set if the encoding ends with reappliedPositions, which need version.V4.
	positionsBit
)

func appendLogs(buffer []byte, logs []ReplicaLog) []byte {
	for _, log := range logs {
		flaggedShard := uint64(log.Shard)
		if len(log.reappliedPositions) > 0 {
			flaggedShard |= positionsBit
		}
		buffer = raft.AppendReplicaID(codec.AppendUvarint(buffer, flaggedShard), log.ID)
		buffer = raft.AppendEntries(raft.AppendImageMeta(buffer, log.Committed), log.Tail)
		if log.Committed.IsLogOnly {
			buffer = codec.AppendUvarint(buffer, log.FirstIndex)
		}
		if len(log.reappliedPositions) > 0 {
			buffer = codec.AppendUvarint(buffer, len(log.reappliedPositions))
		}
		for _, position := range log.reappliedPositions {
			buffer = codec.AppendUvarint(buffer, position)
		}
	}
	return buffer
}

// DecodeLogs is the inverse of EncodeLogs. The shards must be below ShardCount.
func DecodeLogs(data []byte, shardCount int) ([]ReplicaLog, error) {
	var logs []ReplicaLog
	reader := codec.MakeReader(data)
	for reader.GetRemaining() > 0 {
		flaggedShard := reader.ReadUvarint()
		shard := flaggedShard &^ (undoTargetBit | heldUndoBit | positionsBit)
		log := ReplicaLog{
			Shard: base.ShardID(shard), ID: raft.ReadReplicaID(&reader),
			Committed: raft.ReadImageMeta(&reader), Tail: raft.ReadEntries(&reader, nil),
		}
		if log.Committed.IsLogOnly {
			log.FirstIndex = base.LogIndex(reader.ReadUvarint())
		}
		if flaggedShard&undoTargetBit != 0 {
			base.ReadEpoch(&reader)
		}
		if flaggedShard&positionsBit != 0 {
			for range reader.ReadBounded(exportedGenerationCount) {
				log.reappliedPositions = append(log.reappliedPositions, base.Version(reader.ReadUvarint()))
			}
		}
		if shard >= uint64(shardCount) || log.Committed.Config == nil || len(log.Tail) > 0 && log.Tail[0].Index != log.Committed.Index+1 {
			reader.Fail()
		}
		logs = append(logs, log)
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("decode replica logs for shardCount=%d: %w", shardCount, err)
	}
	return logs, nil
}
