package recorder

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	goClientCount = 4
	grpcSlotCount = 2000
	httpSlotCount = 200
	// responseMargin is the time beyond max_write_stall after which the recorder abandons a call.
	responseMargin = 5 * time.Second
)

// connectTransports opens Go clients, a proxy, and gRPC and HTTP clients for every storage node in the status.
func (r *recorder) connectTransports(ctx context.Context) error {
	options, err := client.LoadOptions(r.options.ConfigPath)
	if err != nil {
		return err
	}
	status, err := r.fetchFirstStatus(ctx, options)
	if err != nil {
		return err
	}
	timeout := time.Duration(status.Settings.MaxWriteStallMs)*time.Millisecond + responseMargin
	newTransport := func(name string, slotCount int) *transport {
		created := &transport{name: name, timeout: timeout, slots: make(chan struct{}, slotCount)}
		r.weightedTransports = append(r.weightedTransports, created, r.goTransport)
		return created
	}
	r.goTransport = &transport{name: record.TransportGo, timeout: timeout}
	r.grpcTransport = newTransport(record.TransportGRPC, grpcSlotCount)
	httpTransport := newTransport(record.TransportHTTP, httpSlotCount)
	proxyGRPC, proxyHTTP, err := r.startProxy()
	if err != nil {
		return err
	}
	newTransport(record.TransportProxyGRPC, grpcSlotCount).endpoints = []endpoint{{store: proxyGRPC}}
	newTransport(record.TransportProxyHTTP, httpSlotCount).endpoints = []endpoint{{store: proxyHTTP}}
	for range goClientCount {
		goClient, err := client.Connect(ctx, options)
		if err != nil {
			return err
		}
		r.closers = append(r.closers, goClient.Close)
		r.goClients = append(r.goClients, goClient)
		r.goTransport.endpoints = append(r.goTransport.endpoints, endpoint{store: goStore{goClient}})
	}
	scheme, connectionPool := "http://", &http.Transport{MaxIdleConnsPerHost: 8}
	if options.GetTLSConfig != nil {
		scheme, connectionPool.TLSClientConfig = "https://", options.GetTLSConfig()
	}
	r.closers = append(r.closers, connectionPool.CloseIdleConnections)
	for _, node := range status.Nodes {
		if node.Role != "storage" {
			continue
		}
		connection, err := r.dialGRPC(node.GrpcAddress, options)
		if err != nil {
			return err
		}
		r.adminClients = append(r.adminClients, twinkvv1.NewAdminClient(connection))
		grpcNode := grpcStore{service: twinkvv1.NewKVClient(connection)}
		httpNode := httpStore{client: &http.Client{Transport: connectionPool}, baseURL: scheme + node.HttpAddress}
		r.grpcTransport.endpoints = append(r.grpcTransport.endpoints, endpoint{grpcNode, node.Name, node.Site})
		httpTransport.endpoints = append(httpTransport.endpoints, endpoint{httpNode, node.Name, node.Site})
	}
	return nil
}

func (r *recorder) fetchFirstStatus(ctx context.Context, options client.Options) (*twinkvv1.Status, error) {
	var failures []error
	for _, endpoint := range options.Endpoints {
		connection, err := r.dialGRPC(endpoint, options)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		status, err := twinkvv1.NewAdminClient(connection).GetStatus(callContext, &twinkvv1.GetStatusRequest{})
		cancel()
		if err == nil && !status.Stale {
			return status, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(fmt.Errorf("none of endpoints=%v returned a current status", options.Endpoints), errors.Join(failures...))
}

func (r *recorder) dialGRPC(address string, options client.Options) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if options.GetTLSConfig != nil {
		transportCredentials = credentials.NewTLS(options.GetTLSConfig())
	}
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(transportCredentials), grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: 500 * time.Millisecond, Multiplier: 1, MaxDelay: 500 * time.Millisecond}, MinConnectTimeout: 5 * time.Second,
	}))
	if err == nil {
		r.closers = append(r.closers, func() { _ = connection.Close() }) // Close fails only when it is repeated.
	}
	return connection, err
}
