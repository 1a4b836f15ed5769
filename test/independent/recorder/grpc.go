package recorder

import (
	"context"

	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

// grpcStore sends unary calls to one storage node or proxy.
type grpcStore struct {
	service twinkvv1.KVClient
	view
}

func (s grpcStore) selectView(options view) store {
	s.view = options
	return s
}

func (s grpcStore) CreateSnapshot(ctx context.Context) (client.Snapshot, error) {
	response, err := s.service.CreateSnapshot(ctx, &twinkvv1.CreateSnapshotRequest{})
	if err != nil {
		return client.Snapshot{}, convertGRPCError(err)
	}
	return client.ParseSnapshot(response.Snapshot)
}

func (s grpcStore) Get(ctx context.Context, key []byte) (client.Item, error) {
	response, err := s.service.Get(ctx, &twinkvv1.GetRequest{
		Key: key, Snapshot: s.snapshot.String(), RequireBothSites: s.requireBothSites,
	})
	if err != nil {
		return client.Item{}, convertGRPCError(err)
	}
	return convertGetResponse(key, response)
}

func (s grpcStore) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	var response *twinkvv1.WriteResponse
	var err error
	switch operation := encodeOperation(client.Operation{Transaction: transaction}); {
	case operation.GetPut() != nil:
		response, err = s.service.Put(ctx, operation.GetPut())
	case operation.GetDelete() != nil:
		response, err = s.service.Delete(ctx, operation.GetDelete())
	default:
		response, err = s.service.Commit(ctx, operation.GetTransaction())
	}
	return convertWriteResponse(response), convertGRPCError(err)
}

func (s grpcStore) RunBatch(ctx context.Context, operations []client.Operation) ([]client.OperationResult, error) {
	request := &twinkvv1.BatchRequest{Snapshot: s.snapshot.String(), RequireBothSites: s.requireBothSites}
	for _, operation := range operations {
		request.Operations = append(request.Operations, encodeOperation(operation))
	}
	response, err := s.service.Batch(ctx, request)
	results := make([]client.OperationResult, len(response.GetResults()))
	for index, result := range response.GetResults() {
		switch {
		case result.GetError() != nil:
			results[index].Err = convertErrorMessage(result.GetError())
		case result.GetWrite() != nil:
			results[index].Write = convertWriteResponse(result.GetWrite())
		default:
			results[index].Item, results[index].Err = convertGetResponse(operations[index].GetKey, result.GetGet())
		}
	}
	return results, convertGRPCError(err)
}

func (s grpcStore) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	response, err := s.service.Scan(ctx, &twinkvv1.ScanRequest{
		Prefix: options.Prefix, Start: options.Start, Cursor: options.Cursor, Limit: uint32(options.Limit),
		Unordered: options.Unordered, Snapshot: s.snapshot.String(), RequireBothSites: s.requireBothSites,
	})
	page := client.ScanPage{Cursor: response.GetCursor()}
	for _, item := range response.GetItems() {
		page.Items = append(page.Items, client.Item{Key: item.Key, Value: item.Value, Version: item.Version})
	}
	return page, convertGRPCError(err)
}

func encodeOperation(operation client.Operation) *twinkvv1.Operation {
	transaction := operation.Transaction
	if transaction == nil {
		return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Get{Get: &twinkvv1.GetRequest{
			Key: operation.GetKey, RequireBothSites: operation.RequireBothSites,
		}}}
	}
	if write, isSingle := findSingleWrite(transaction); isSingle {
		var ifVersion *uint64
		if len(transaction.Conditions) > 0 {
			ifVersion = &transaction.Conditions[0].Version
		}
		if write.Delete {
			return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Delete{Delete: &twinkvv1.DeleteRequest{
				Key: write.Key, IfVersion: ifVersion, RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites,
			}}}
		}
		return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Put{Put: &twinkvv1.PutRequest{
			Key: write.Key, Value: write.Value, IfVersion: ifVersion, RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites,
		}}}
	}
	message := &twinkvv1.Transaction{RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites}
	for _, condition := range transaction.Conditions {
		message.Conditions = append(message.Conditions, &twinkvv1.Condition{Key: condition.Key, Version: condition.Version})
	}
	for _, write := range transaction.Writes {
		encoded := &twinkvv1.Write{Key: write.Key, Value: write.Value, Delete: write.Delete}
		if write.Add != nil {
			encoded.Add, encoded.Min, encoded.Max = &write.Add.Amount, write.Add.Min, write.Add.Max
		}
		message.Writes = append(message.Writes, encoded)
	}
	return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Transaction{Transaction: message}}
}

func convertGetResponse(key []byte, response *twinkvv1.GetResponse) (client.Item, error) {
	if !response.GetFound() {
		return client.Item{}, newNotFoundError()
	}
	return client.Item{Key: key, Value: response.Value, Version: response.Version}, nil
}

func convertWriteResponse(response *twinkvv1.WriteResponse) client.WriteResult {
	return client.WriteResult{
		StateID: response.GetStateId(), Mode: client.Mode(response.GetMode()), BothSites: response.GetBothSites(),
		Shard: response.GetShard(), Version: response.GetVersion(), Replayed: response.GetReplayed(),
		Counters: response.GetCounters(),
	}
}

// convertGRPCError returns err itself unless its details hold a twinkv error.
func convertGRPCError(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if message, found := detail.(*twinkvv1.Error); found {
			return convertErrorMessage(message)
		}
	}
	return err
}

func convertErrorMessage(message *twinkvv1.Error) error {
	return &client.Error{
		Code: client.Code(message.Code), Outcome: client.Outcome(message.Outcome), IsCallNotApplied: message.CallNotApplied, Message: message.Message,
		FailedCondition: int(message.FailedCondition), CurrentVersion: message.CurrentVersion,
		FailedWrite: int(message.FailedWrite), CurrentValue: message.CurrentValue, IsCurrentValueUnknown: message.CurrentValueUnknown,
	}
}
