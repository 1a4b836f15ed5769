package interfaces_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

type grpcDriver struct{ service twinkvv1.KVClient }

func newGRPCDriver(tb testing.TB, address string) grpcDriver {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = connection.Close() })
	return grpcDriver{twinkvv1.NewKVClient(connection)}
}

func convertErrorMessage(message *twinkvv1.Error) error {
	return &client.Error{
		Code: client.Code(message.Code), Outcome: client.Outcome(message.Outcome), Message: message.Message,
		RequestID: message.RequestId, FailedCondition: int(message.FailedCondition), CurrentVersion: message.CurrentVersion,
		FailedWrite: int(message.FailedWrite), CurrentValue: message.CurrentValue,
		StateID: message.StateId, BothSites: message.BothSites, RecoveryToken: message.RecoveryToken,
	}
}

func convertStatus(err error) error {
	if details := status.Convert(err).Details(); len(details) == 1 {
		return convertErrorMessage(details[0].(*twinkvv1.Error))
	}
	return err
}

func convertGetResponse(key []byte, response *twinkvv1.GetResponse) (client.Item, error) {
	if !response.Found {
		return client.Item{}, &client.Error{Code: client.CodeNotFound, Outcome: client.OutcomeNotApplied, RecoveryToken: response.RecoveryToken}
	}
	return client.Item{
		Key: key, Value: response.Value, Version: response.Version, ExpiresAt: parseExpiry(response.ExpiresAt), RecoveryToken: response.RecoveryToken,
	}, nil
}

func convertWriteResponse(response *twinkvv1.WriteResponse, err error) (client.WriteResult, error) {
	var parts []client.Part
	for _, part := range response.GetParts() {
		parts = append(parts, client.Part{Shard: part.Shard, Version: part.Version})
	}
	return client.WriteResult{
		Parts:   parts,
		StateID: response.GetStateId(), Mode: client.Mode(response.GetMode()), BothSites: response.GetBothSites(),
		Shard: response.GetShard(), Version: response.GetVersion(), Counters: response.GetCounters(), RecoveryToken: response.GetRecoveryToken(),
	}, convertStatus(err)
}

func makeTransactionMessage(transaction *client.Transaction) *twinkvv1.Transaction {
	message := &twinkvv1.Transaction{RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites}
	message.IfRecoveryToken = transaction.IfRecoveryToken
	for _, condition := range transaction.Conditions {
		message.Conditions = append(message.Conditions, &twinkvv1.Condition{Key: condition.Key, Version: condition.Version})
	}
	for _, write := range transaction.Writes {
		message.Writes = append(message.Writes, &twinkvv1.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, Ttl: formatTTL(write)})
		if last := message.Writes[len(message.Writes)-1]; write.Add != nil {
			last.Add, last.Min, last.Max = &write.Add.Amount, write.Add.Min, write.Add.Max
		}
	}
	return message
}

// makeWriteOperation returns a put or a delete for one write, and otherwise a transaction.
func makeWriteOperation(transaction *client.Transaction) *twinkvv1.Operation {
	if len(transaction.Writes) != 1 {
		return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Transaction{Transaction: makeTransactionMessage(transaction)}}
	}
	write := transaction.Writes[0]
	put := &twinkvv1.PutRequest{Key: write.Key, Value: write.Value, RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites}
	for _, condition := range transaction.Conditions {
		if put.IfAbsent = condition.Version == 0; !put.IfAbsent {
			put.IfVersion = &condition.Version
		}
	}
	put.IfRecoveryToken = transaction.IfRecoveryToken
	if put.Ttl = formatTTL(write); !write.Delete {
		return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Put{Put: put}}
	}
	return &twinkvv1.Operation{Kind: &twinkvv1.Operation_Delete{Delete: &twinkvv1.DeleteRequest{
		Key: put.Key, IfVersion: put.IfVersion, IfAbsent: put.IfAbsent, RequestId: put.RequestId, RequireBothSites: put.RequireBothSites,
		IfRecoveryToken: put.IfRecoveryToken,
	}}}
}

func (d grpcDriver) Get(ctx context.Context, key []byte) (client.Item, error) {
	response, err := d.service.Get(ctx, &twinkvv1.GetRequest{Key: key})
	if err != nil {
		return client.Item{}, convertStatus(err)
	}
	return convertGetResponse(key, response)
}

func (d grpcDriver) WriteKey(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	operation := makeWriteOperation(transaction)
	if operation.GetPut() != nil {
		return convertWriteResponse(d.service.Put(ctx, operation.GetPut()))
	}
	return convertWriteResponse(d.service.Delete(ctx, operation.GetDelete()))
}

func (d grpcDriver) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	return convertWriteResponse(d.service.Commit(ctx, makeTransactionMessage(transaction)))
}

func (d grpcDriver) RunBatch(ctx context.Context, operations []client.Operation) ([]client.OperationResult, error) {
	request := &twinkvv1.BatchRequest{}
	for _, operation := range operations {
		message := &twinkvv1.Operation{Kind: &twinkvv1.Operation_Get{Get: &twinkvv1.GetRequest{Key: operation.GetKey}}}
		if operation.Transaction != nil {
			message = makeWriteOperation(operation.Transaction)
		}
		request.Operations = append(request.Operations, message)
	}
	response, err := d.service.Batch(ctx, request)
	results := make([]client.OperationResult, len(response.GetResults()))
	for index, message := range response.GetResults() {
		switch result := &results[index]; {
		case message.GetError() != nil:
			result.Err = convertErrorMessage(message.GetError())
		case message.GetGet() != nil:
			result.Item, result.Err = convertGetResponse(operations[index].GetKey, message.GetGet())
		default:
			result.Write, result.Err = convertWriteResponse(message.GetWrite(), nil)
		}
	}
	return results, convertStatus(err)
}

func (d grpcDriver) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	response, err := d.service.Scan(ctx, &twinkvv1.ScanRequest{Prefix: options.Prefix, Start: options.Start, End: options.End, Unordered: options.Unordered,
		Cursor: options.Cursor, Limit: uint32(options.Limit)})
	page := client.ScanPage{Cursor: response.GetCursor()}
	for _, item := range response.GetItems() {
		page.Items = append(page.Items, client.Item{Key: item.Key, Value: item.Value, Version: item.Version, ExpiresAt: parseExpiry(item.ExpiresAt)})
	}
	return page, convertStatus(err)
}
