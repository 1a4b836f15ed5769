package command

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// MaxOperationCount bounds the Conditions of one Command, and separately its Writes.
const MaxOperationCount = 10_000

var (
	// ErrInvalid reports an operation that is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrLimitExceeded reports an operation that is beyond a size or count limit.
	ErrLimitExceeded = errors.New("limit exceeded")
)

// ValidateCommand checks the limits of command and returns the shard that holds all of its keys.
func ValidateCommand(command *Command, shardCount int) (base.ShardID, error) {
	if len(command.Writes) == 0 {
		return 0, fmt.Errorf("%w: write count=0, expected at least 1", ErrInvalid)
	}
	err := errors.Join(
		CheckLimit("write count", len(command.Writes), MaxOperationCount),
		CheckLimit("condition count", len(command.Conditions), MaxOperationCount),
		CheckLimit("request ID size", len(command.RequestID), MaxRequestIDSize))
	if err != nil {
		return 0, err
	}
	shard := topology.ComputeShard(command.Writes[0].Key, shardCount)
	for index, write := range command.Writes {
		err = validateKey(write.Key)
		if err == nil && index > 0 {
			err = checkShard(write.Key, shard, shardCount)
		}
		if err == nil && write.Delete && len(write.Value) > 0 {
			err = fmt.Errorf("%w: write index=%d is a delete with a value", ErrInvalid, index)
		}
		if err == nil {
			err = CheckLimit("value size", len(write.Value), MaxValueSize)
		}
		if err != nil {
			return 0, err
		}
	}
	for _, condition := range command.Conditions {
		if err = validateKey(condition.Key); err == nil {
			err = checkShard(condition.Key, shard, shardCount)
		}
		if err != nil {
			return 0, err
		}
	}
	return shard, CheckLimit("request size", ComputeEncodedSize(command), MaxRequestSize)
}

// ValidateQuery checks the kind and the limits of query. A scan's Limit is from 1 to MaxPageItemCount.
func ValidateQuery(query *Query) error {
	switch query.Kind {
	case QueryGet:
		return validateKey(query.Key)
	case QueryScan:
		if query.Limit < 1 {
			return fmt.Errorf("%w: scan limit=%d, expected at least 1", ErrInvalid, query.Limit)
		}
		return errors.Join(
			CheckLimit("prefix size", len(query.Key), MaxKeySize),
			CheckLimit("cursor key size", len(query.After), MaxKeySize),
			CheckLimit("scan limit", query.Limit, MaxPageItemCount))
	case QueryCreateSnapshot, QueryFindSnapshot:
		if hasTime := query.Snapshot != nil; hasTime != (query.Kind == QueryFindSnapshot) {
			return fmt.Errorf("%w: query kind=%d with hasTime=%t", ErrInvalid, query.Kind, hasTime)
		}
		return nil
	default:
		return fmt.Errorf("%w: query kind=%d is unknown", ErrInvalid, query.Kind)
	}
}

// ValidateRequest checks a Request from an untrusted source: its encoding, its limits, and that all of
// its keys belong to request.Shard. It decodes request.Command into scratch.
func ValidateRequest(request *Request, shardCount int, scratch *Command) error {
	if int(request.Shard) >= shardCount {
		return fmt.Errorf("%w: shard=%d, expected below shardCount=%d", ErrInvalid, request.Shard, shardCount)
	}
	if request.Command == nil {
		if err := ValidateQuery(&request.Query); err != nil || request.Query.Kind != QueryGet {
			return err
		}
		return checkShard(request.Query.Key, request.Shard, shardCount)
	}
	if err := DecodeCommand(request.Command, scratch); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	shard, err := ValidateCommand(scratch, shardCount)
	if err == nil && shard != request.Shard {
		return fmt.Errorf("%w: keys belong to shard=%d, expected shard=%d", ErrInvalid, shard, request.Shard)
	}
	return err
}

// CheckLimit returns an ErrLimitExceeded that names the quantity if value exceeds limit.
func CheckLimit(name string, value, limit int) error {
	if value > limit {
		return fmt.Errorf("%w: %s=%d, expected at most %d", ErrLimitExceeded, name, value, limit)
	}
	return nil
}

func validateKey(key []byte) error {
	if len(key) == 0 {
		return fmt.Errorf("%w: key size=0, expected at least 1", ErrInvalid)
	}
	return CheckLimit("key size", len(key), MaxKeySize)
}

func checkShard(key []byte, expected base.ShardID, shardCount int) error {
	if shard := topology.ComputeShard(key, shardCount); shard != expected {
		return fmt.Errorf("%w: key=%.64q belongs to shard=%d, expected shard=%d; the keys of a transaction must share a {tag}",
			ErrInvalid, key, shard, expected)
	}
	return nil
}
