// Package adminpb has the gRPC services that storage nodes offer to `twinkv backup`, `restore` and `verify`, and the
// limits that both sides share. Each service keeps its own protobuf package, which is part of its name on the wire.
package adminpb

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

const (
	// MaxRestoreTerm bounds RaiseTermRequest.MinTerm. It leaves 2^24 elections before 32 bits overflow.
	MaxRestoreTerm = math.MaxUint32 - 1<<24
	// HistoryHoldDuration is how long one call of HoldHistory lasts.
	HistoryHoldDuration = time.Minute
	// ExpiryPauseDuration is how long one call of PauseExpiry lasts.
	ExpiryPauseDuration = 10 * time.Second
	// MaxRoundShardCount bounds ComputeChecksumsRequest.Shards.
	MaxRoundShardCount = 4096
	// MaxApplyTimeout bounds ComputeChecksumsRequest.ApplyTimeoutMs.
	MaxApplyTimeout = time.Minute
)

// ErrDiskStalled is the cause of a refused verification, and the meaning of ComputeChecksumsResponse.IsDiskStalled.
var ErrDiskStalled = errors.New("the node's disk has stalled")

// DecodeExpiry returns the expiry of the key in x.
func (x *Item) DecodeExpiry() command.Expiry {
	return command.Expiry{TTL: x.TtlMs, ExpiresAt: x.ExpiresAtUnixMs}
}

// EncodeRequest converts record.
func EncodeRequest(record command.RequestRecord) *Item {
	request := &Request{Id: record.RequestID, Fingerprint: record.Fingerprint,
		Version: uint64(record.Result.Version), Counters: record.Result.Counters.ListValues(), Annotation: record.EncodeAnnotation()}
	if record.Result.Status.IsAdditionFailure() {
		request.AdditionFailure = uint32(record.Result.Status)
	}
	if record.Result.Status != command.StatusApplied {
		request.FailedCondition = new(uint32(record.Result.FailedCondition))
	}
	return &Item{Request: request, Epoch: uint64(record.Epoch)}
}

// DecodeRequest converts request.
func DecodeRequest(request *Request) (command.RequestRecord, error) {
	result := command.Result{Status: command.StatusApplied, Version: base.Version(request.Version)}
	if request.FailedCondition != nil {
		result.Status, result.FailedCondition = command.StatusConditionFailed, int(*request.FailedCondition)
	}
	result.Status = cmp.Or(command.Status(request.AdditionFailure), result.Status)
	result.Counters = command.MakeCounters(request.Counters...)
	record := command.RequestRecord{RequestID: request.Id, Fingerprint: request.Fingerprint, Result: result}
	err := record.DecodeAnnotation(request.Annotation)
	return record, err
}
