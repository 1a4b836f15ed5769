package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/shardmap"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// kvService implements the KV service. convertCallError turns its errors into statuses.
type kvService struct {
	twinkvv1.UnimplementedKVServer
	clients clientSource
	memory  *membudget.Budget
	feeds   *feedForwarder
}

// readFields is what GetRequest, BatchRequest and ScanRequest share.
type readFields interface {
	GetRequireBothSites() bool
	GetSnapshot() string
	GetAsOf() string
}

// selectView returns the context and the client of a read. The caller must cancel that context, also after an error.
func (s *kvService) selectView(ctx context.Context, fields readFields) (context.Context, context.CancelFunc, guardedClient, error) {
	embedded, err := s.clients.getClient(fields.GetRequireBothSites())
	if err != nil {
		return ctx, func() {}, guardedClient{}, err
	}
	ctx, cancel := limitAsOfRead(ctx, embedded, fields.GetAsOf())
	view, err := embedded.SelectSnapshot(ctx, fields.GetSnapshot(), fields.GetAsOf())
	return ctx, cancel, guardClient(ctx, view), err
}

func (s *kvService) CreateSnapshot(ctx context.Context, _ *twinkvv1.CreateSnapshotRequest) (*twinkvv1.CreateSnapshotResponse, error) {
	embedded, err := s.clients.getClient(false)
	if err != nil {
		return nil, err
	}
	snapshot, err := embedded.CreateSnapshot(ctx)
	document := jsonapi.MakeSnapshot(snapshot)
	return &twinkvv1.CreateSnapshotResponse{Snapshot: document.Snapshot, Time: document.Time}, err
}

func (s *kvService) Get(ctx context.Context, request *twinkvv1.GetRequest) (*twinkvv1.GetResponse, error) {
	ctx, cancel, embedded, err := s.selectView(ctx, request)
	defer cancel()
	if err != nil {
		return nil, err
	}
	return encodeGetResponse(embedded.Get(ctx, request.Key))
}

func (s *kvService) Put(ctx context.Context, request *twinkvv1.PutRequest) (*twinkvv1.WriteResponse, error) {
	transaction, err := decodePut(request)
	if err != nil {
		return nil, classifyError(err)
	}
	return s.commitTransaction(ctx, transaction)
}

func (s *kvService) Delete(ctx context.Context, request *twinkvv1.DeleteRequest) (*twinkvv1.WriteResponse, error) {
	return s.commitTransaction(ctx, decodeDelete(request))
}

func (s *kvService) Commit(ctx context.Context, request *twinkvv1.Transaction) (*twinkvv1.WriteResponse, error) {
	transaction, err := decodeTransaction(request)
	if err != nil {
		return nil, classifyError(err)
	}
	return s.commitTransaction(ctx, transaction)
}

func (s *kvService) commitTransaction(ctx context.Context, transaction *client.Transaction) (*twinkvv1.WriteResponse, error) {
	embedded, err := s.clients.getClient(false)
	if err != nil {
		return nil, err
	}
	result, err := guardClient(ctx, embedded).Commit(ctx, transaction)
	return encodeWriteResponse(result), err
}

func (s *kvService) Batch(ctx context.Context, request *twinkvv1.BatchRequest) (*twinkvv1.BatchResponse, error) {
	ctx, cancel, embedded, err := s.selectView(ctx, request)
	defer cancel()
	if err != nil {
		return nil, err
	}
	if err := command.CheckLimit("operation count", len(request.Operations), client.MaxOperationCount); err != nil {
		return nil, classifyError(err)
	}
	operations := make([]client.Operation, len(request.Operations))
	for index, operation := range request.Operations {
		switch kind := operation.Kind.(type) {
		case *twinkvv1.Operation_Get:
			if kind.Get.Snapshot != "" || kind.Get.AsOf != "" {
				return nil, newRefusal(client.CodeInvalid, "operations[%d] sets snapshot or as_of; set it for the whole batch", index)
			}
			operations[index] = client.Operation{GetKey: kind.Get.Key, RequireBothSites: kind.Get.RequireBothSites}
		case *twinkvv1.Operation_Put:
			operations[index].Transaction, err = decodePut(kind.Put)
		case *twinkvv1.Operation_Delete:
			operations[index].Transaction = decodeDelete(kind.Delete)
		case *twinkvv1.Operation_Transaction:
			operations[index].Transaction, err = decodeTransaction(kind.Transaction)
		default:
			return nil, newRefusal(client.CodeInvalid, "operations[%d] has no kind", index)
		}
		if err != nil {
			return nil, newRefusal(client.CodeInvalid, "operations[%d]: %v", index, err)
		}
	}
	// From the return on, meterUnaryCall charges the response.
	memory := newReservation(s.memory)
	defer memory.ReleaseAll()
	results, err := embedded.RunBatch(router.WithValueHook(ctx, memory.addValue), operations)
	response := &twinkvv1.BatchResponse{Results: make([]*twinkvv1.OperationResult, len(results))}
	for index, result := range results {
		response.Results[index] = encodeOperationResult(operations[index], result)
	}
	return response, err
}

func (s *kvService) Scan(ctx context.Context, request *twinkvv1.ScanRequest) (*twinkvv1.ScanResponse, error) {
	ctx, cancel, embedded, err := s.selectView(ctx, request)
	defer cancel()
	if err != nil {
		return nil, err
	}
	page, err := embedded.Scan(ctx, client.ScanOptions{
		Prefix: request.Prefix, Start: request.Start, End: request.End, Unordered: request.Unordered,
		Cursor: request.Cursor, Limit: int(request.Limit),
	})
	response := &twinkvv1.ScanResponse{Items: make([]*twinkvv1.Item, len(page.Items)), Cursor: page.Cursor}
	response.Snapshot = embedded.GetSnapshot().String()
	for index, item := range page.Items {
		response.Items[index] = &twinkvv1.Item{Key: item.Key, Value: item.Value, Version: item.Version, ExpiresAt: formatExpiry(item)}
	}
	return response, err
}

// nodeKVService adds the method that only a storage node serves.
type nodeKVService struct {
	*kvService
	backend Backend
}

func (s *nodeKVService) GetShardMap(_ context.Context, request *twinkvv1.GetShardMapRequest) (*twinkvv1.ShardMap, error) {
	current := s.backend.GetTopology()
	if current == nil {
		return nil, errNotAdmitted
	}
	if request.ClusterId != 0 && base.ClusterID(request.ClusterId) != current.ClusterID {
		return nil, newRefusal(client.CodeInvalid, "cluster_id=%x, and this node belongs to cluster ID=%x", request.ClusterId, current.ClusterID)
	}
	response := describeShardMap(current, s.backend.GetSettings())
	response.MayBeOutdated = !s.backend.IsServing()
	if router.IsNewer(current.Generation, current.Version, &topology.Topology{Generation: base.Generation(request.Generation), Version: request.Version}) {
		shardmap.AddPlacement(response, current)
	}
	return response, nil
}

func decodePut(request *twinkvv1.PutRequest) (put *client.Transaction, err error) {
	put = client.NewPut(request.Key, request.Value)
	put.Writes[0].TTL, err = parseOptionalTTL(request.Ttl)
	return applyWriteFields(put, request.IfVersion, request), err
}

func decodeDelete(request *twinkvv1.DeleteRequest) *client.Transaction {
	return applyWriteFields(client.NewDelete(request.Key), request.IfVersion, request)
}

// writeFields is what PutRequest and DeleteRequest share.
type writeFields interface {
	GetIfAbsent() bool
	GetRequestId() []byte
	GetIfRecoveryToken() uint64
	GetRequireBothSites() bool
}

func applyWriteFields(transaction *client.Transaction, ifVersion *uint64, fields writeFields) *client.Transaction {
	if ifVersion != nil {
		client.IfVersion(*ifVersion)(transaction)
	}
	if fields.GetIfAbsent() {
		client.IfAbsent()(transaction)
	}
	transaction.RequestID, transaction.RequireBothSites = fields.GetRequestId(), fields.GetRequireBothSites()
	transaction.IfRecoveryToken = fields.GetIfRecoveryToken()
	return transaction
}

func decodeTransaction(request *twinkvv1.Transaction) (*client.Transaction, error) {
	transaction := &client.Transaction{
		RequestID: request.RequestId, RequireBothSites: request.RequireBothSites, IfRecoveryToken: request.IfRecoveryToken,
		Conditions: make([]client.Condition, 0, len(request.Conditions)), Writes: make([]client.Write, 0, len(request.Writes)),
	}
	for _, condition := range request.Conditions {
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: condition.Key, Version: condition.Version})
	}
	for index, write := range request.Writes {
		addition, err := jsonapi.MakeAddition(write.Add, write.Min, write.Max)
		ttl, ttlError := parseOptionalTTL(write.Ttl)
		if err := cmp.Or(err, ttlError); err != nil {
			return nil, fmt.Errorf("writes[%d]: %w", index, err)
		}
		transaction.Writes = append(transaction.Writes,
			client.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, Add: addition, TTL: ttl})
	}
	return transaction, nil
}

func encodeGetResponse(item client.Item, err error) (*twinkvv1.GetResponse, error) {
	if client.GetCode(err) == client.CodeNotFound {
		return &twinkvv1.GetResponse{RecoveryToken: classifyError(err).RecoveryToken}, nil
	}
	return &twinkvv1.GetResponse{
		Found: true, Value: item.Value, Version: item.Version, ExpiresAt: formatExpiry(item), RecoveryToken: item.RecoveryToken,
	}, err
}

func encodeWriteResponse(result client.WriteResult) *twinkvv1.WriteResponse {
	response := &twinkvv1.WriteResponse{
		StateId: result.StateID, Mode: string(result.Mode), BothSites: result.BothSites, RecoveryToken: result.RecoveryToken,
		Shard: result.Shard, Version: result.Version, Replayed: result.Replayed, Counters: result.Counters,
	}
	for _, part := range result.Parts {
		response.Parts = append(response.Parts, &twinkvv1.Part{Shard: part.Shard, Version: part.Version})
	}
	return response
}

func encodeOperationResult(operation client.Operation, result client.OperationResult) *twinkvv1.OperationResult {
	get, err := encodeGetResponse(result.Item, result.Err)
	switch {
	case err != nil:
		return &twinkvv1.OperationResult{Kind: &twinkvv1.OperationResult_Error{Error: encodeError(classifyError(err))}}
	case operation.Transaction != nil:
		return &twinkvv1.OperationResult{Kind: &twinkvv1.OperationResult_Write{Write: encodeWriteResponse(result.Write)}}
	default:
		return &twinkvv1.OperationResult{Kind: &twinkvv1.OperationResult_Get{Get: get}}
	}
}

func encodeError(failure *client.Error) *twinkvv1.Error {
	return &twinkvv1.Error{
		Code: string(failure.Code), Outcome: string(failure.Outcome), Message: strings.ToValidUTF8(failure.Message, "?"),
		RequestId: failure.RequestID, FailedCondition: uint32(failure.FailedCondition), CurrentVersion: failure.CurrentVersion,
		FailedWrite: uint32(failure.FailedWrite), CurrentValue: failure.CurrentValue, Replayed: failure.Replayed,
		RecoveryToken: failure.RecoveryToken, StateId: failure.StateID, BothSites: failure.BothSites, CurrentValueUnknown: failure.IsCurrentValueUnknown,
		CallNotApplied: failure.IsCallNotApplied,
	}
}
