package workload

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// grpcCaller makes unary calls over one connection.
type grpcCaller struct {
	connection *grpc.ClientConn
	service    twinkvv1.KVClient
}

func connectGRPC(endpoints rpc.Endpoints, address string) (caller, error) {
	connection, err := endpoints.Dial(address)
	return &grpcCaller{connection, twinkvv1.NewKVClient(connection)}, err
}

func (c *grpcCaller) closeConnections() { _ = c.connection.Close() }

func (c *grpcCaller) getItem(ctx context.Context, key []byte) (client.Item, error) {
	response, err := c.service.Get(ctx, &twinkvv1.GetRequest{Key: key})
	if err != nil {
		return client.Item{}, decodeStatus(err)
	}
	if !response.Found {
		return client.Item{}, &client.Error{Code: client.CodeNotFound, Outcome: client.OutcomeNotApplied}
	}
	return client.Item{Key: key, Value: response.Value, Version: response.Version}, nil
}

func (c *grpcCaller) commitTransaction(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	request := &twinkvv1.Transaction{RequestId: transaction.RequestID, RequireBothSites: transaction.RequireBothSites}
	for _, condition := range transaction.Conditions {
		request.Conditions = append(request.Conditions, &twinkvv1.Condition{Key: condition.Key, Version: condition.Version})
	}
	for _, write := range transaction.Writes {
		message := &twinkvv1.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, Ttl: formatTTL(write.TTL)}
		if write.Add != nil {
			message.Add, message.Min, message.Max = &write.Add.Amount, write.Add.Min, write.Add.Max
		}
		request.Writes = append(request.Writes, message)
	}
	response, err := c.service.Commit(ctx, request)
	if err != nil {
		return client.WriteResult{}, decodeStatus(err)
	}
	return client.WriteResult{
		StateID: response.StateId, Mode: client.Mode(response.Mode), BothSites: response.BothSites,
		Shard: response.Shard, Version: response.Version, Counters: response.Counters,
	}, nil
}

func decodeStatus(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isError := detail.(*twinkvv1.Error); isError {
			return &client.Error{
				Code: client.Code(failure.Code), Outcome: client.Outcome(failure.Outcome), Message: failure.Message,
				CurrentVersion: failure.CurrentVersion, CurrentValue: failure.CurrentValue, FailedWrite: int(failure.FailedWrite),
			}
		}
	}
	return err
}
