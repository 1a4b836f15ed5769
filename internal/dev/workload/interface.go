package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// The interfaces through which a Pool can send requests.
const (
	InterfaceGo   = "go"
	InterfaceGRPC = "grpc"
	InterfaceHTTP = "http"
)

// defaultCallTimeout ends a gRPC or HTTP call to a server that hangs. A running server answers earlier.
const defaultCallTimeout = 30 * time.Second

// grpcConnectionCount is the number of connections to each server. One goroutine reads each, which bounds its rate.
const grpcConnectionCount = 4

// maxGRPCCallCount bounds the running calls of one connection. Those of one server together reach its limit.
const maxGRPCCallCount = 4096

// maxWaitingCallCount holds the calls of a 10 s stall at the reference rate. Beyond it the generator falls behind.
const maxWaitingCallCount = 1 << 20

// ValidateInterface checks the arguments for Pool.SelectInterface, and their combination with that of Connect.
func ValidateInterface(name string, proxyAddresses []string, connectionCount int) error {
	switch {
	case name != InterfaceGo && name != InterfaceGRPC && name != InterfaceHTTP:
		return fmt.Errorf("--interface=%q: must be go, grpc or http", name)
	case name == InterfaceGo && len(proxyAddresses) > 0:
		return errors.New("--proxies requires --interface grpc or http")
	case name == InterfaceGRPC && connectionCount > 0:
		return fmt.Errorf("--connections=%d requires --interface go or http", connectionCount)
	default:
		return rpc.Endpoints{Addresses: proxyAddresses}.Validate()
	}
}

// SelectInterface replaces p.Clients with clients for each proxy or, without proxies, for each storage node of the
// primary site. It changes nothing for InterfaceGo.
func (p *Pool) SelectInterface(name string, proxyAddresses []string) error {
	if name == InterfaceGo {
		return nil
	}
	targets := rpc.Endpoints{Addresses: proxyAddresses}
	if len(proxyAddresses) == 0 {
		targets.TLS, targets.AllowPlaintext = p.endpoints.TLS, p.endpoints.AllowPlaintext
		for _, node := range p.primaryNodes {
			address := node.GrpcAddress
			if name == InterfaceHTTP {
				address = node.HttpAddress
			}
			targets.Addresses = append(targets.Addresses, address)
		}
	}
	if len(targets.Addresses) == 0 {
		return errors.New("the status lists no active storage node in the primary site")
	}
	if err := targets.Validate(); err != nil {
		return err
	}
	callLimit := (cmp.Or(p.requestedConnectionCount, defaultHTTPConnectionCount)-1)/len(targets.Addresses) + 1
	connect := func(endpoints rpc.Endpoints, address string) (caller, error) {
		return connectHTTP(endpoints, address, callLimit)
	}
	if name == InterfaceGRPC {
		connect, targets.Addresses = connectGRPC, slices.Repeat(targets.Addresses, grpcConnectionCount)
		callLimit = maxGRPCCallCount
	}
	goClient := p.Clients[0]
	p.Clients, p.ConnectionCount = nil, 0
	for _, address := range targets.Addresses {
		connected, err := connect(targets, address)
		if err != nil {
			return err
		}
		workers := &callWorkers{tasks: make(chan func(), maxWaitingCallCount/len(targets.Addresses)), maxCount: int64(callLimit)}
		p.Clients = append(p.Clients, &callClient{goClient, workers, connected})
		p.closers = append(p.closers, workers.stopWorkers, connected.closeConnections)
	}
	return nil
}

// caller makes blocking calls to one server. A failure that the server reported is a *client.Error.
type caller interface {
	getItem(ctx context.Context, key []byte) (client.Item, error)
	commitTransaction(context.Context, *client.Transaction) (client.WriteResult, error)
	closeConnections()
}
