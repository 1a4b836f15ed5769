package command

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// MaxOperationCount bounds the Conditions of one Command, and separately its Writes.
const MaxOperationCount = 10_000

// maxFeedRequestSize covers feed.MaxShardCount positions.
const maxFeedRequestSize = 32 << 10

var (
	// ErrInvalid reports an operation that is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrLimitExceeded reports an operation that is beyond a size or count limit.
	ErrLimitExceeded = errors.New("limit exceeded")
)

// ValidateTransaction checks the limits of command, whose keys may have any tags. It returns the shard of the first write.
func ValidateTransaction(command *Command, shardCount int) (base.ShardID, error) {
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
	isMultiTag := command.IsMultiTag()
	for index := range command.Writes {
		if err := validateWrite(&command.Writes[index], index, isMultiTag); err != nil {
			return 0, err
		}
	}
	for _, condition := range command.Conditions {
		if err := validateKey(condition.Key); err != nil {
			return 0, err
		}
	}
	shard := topology.ComputeShard(command.Writes[0].Key, shardCount)
	return shard, CheckLimit("request size", ComputeEncodedSize(command), MaxRequestSize)
}

func validateWrite(write *Write, index int, isMultiTag bool) error {
	switch err := cmp.Or(validateKey(write.Key), validateExpiry(write, index)); {
	case err != nil:
		return err
	case write.Add != nil && write.Expiry.IsSet() && isMultiTag:
		return fmt.Errorf("%w: write index=%d has add together with a ttl, which needs keys with one {tag}", ErrInvalid, index)
	case write.Add != nil:
		return validateAddition(write, index)
	case write.Delete && len(write.Value) > 0:
		return fmt.Errorf("%w: write index=%d is a delete with a value", ErrInvalid, index)
	default:
		return CheckLimit("value size", len(write.Value), MaxValueSize)
	}
}

// ValidateQuery checks the kind and the limits of query.
func ValidateQuery(query *Query) error {
	switch query.Kind {
	case QueryGet:
		return validateKey(query.Key)
	case QueryScan:
		return validateScan(query)
	case QueryCreateSnapshot, QueryFindSnapshot:
		if hasTime := query.Snapshot != nil; hasTime != (query.Kind == QueryFindSnapshot) {
			return fmt.Errorf("%w: query kind=%d with hasTime=%t", ErrInvalid, query.Kind, hasTime)
		}
		return nil
	case QueryFeedBounds, QueryFeedRead: // The node decodes After.
		return errors.Join(CheckLimit("prefix size", len(query.Key), MaxKeySize), CheckLimit("feed request size", len(query.After), maxFeedRequestSize))
	default:
		return fmt.Errorf("%w: query kind=%d is unknown", ErrInvalid, query.Kind)
	}
}

// ValidateRequest checks a Request from an untrusted source: its encoding, its limits, and that its first
// key belongs to request.Shard. It decodes request.Command into scratch, and sets request.IsMultiTag.
func ValidateRequest(request *Request, shardCount int, scratch *Command) error {
	if int(request.Shard) >= shardCount {
		return fmt.Errorf("%w: shard=%d, expected below shardCount=%d", ErrInvalid, request.Shard, shardCount)
	}
	if request.Command == nil {
		if err := ValidateQuery(&request.Query); err != nil {
			return err
		}
		if request.Query.Kind != QueryGet {
			return checkScannedShards(&request.Query, shardCount)
		}
		return checkShard(request.Query.Key, request.Shard, shardCount)
	}
	if err := DecodeCommand(request.Command, scratch); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if !IsClientCommand(request.Command) {
		return fmt.Errorf("%w: command format=%d is not that of a client", ErrInvalid, request.Command[0])
	}
	request.IsMultiTag, request.HasManyAdditions = scratch.IsMultiTag(), scratch.CountAdditions() > Version4MaxAdditionCount
	shard, err := ValidateTransaction(scratch, shardCount)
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
		return fmt.Errorf("%w: key=%.64q belongs to shard=%d, expected shard=%d", ErrInvalid, key, shard, expected)
	}
	return nil
}
