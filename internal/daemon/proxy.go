package daemon

import (
	"context"

	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/metrics"
)

// RunProxy runs a proxy until ctx ends. It sets options.Gatherer.
func RunProxy(ctx context.Context, options server.ProxyOptions) error {
	startCollectorTuning(0)
	limitProcessorCount()
	options.Gatherer = metrics.NewProxyRegistry(options.Client)
	proxy, err := server.StartProxy(options)
	if err != nil {
		return err
	}
	addresses := proxy.GetAddresses()
	options.Logger.Info("the proxy is listening", "grpc_address", addresses.GRPC, "http_address", addresses.HTTP)
	<-ctx.Done()
	proxy.Close()
	options.Logger.Info("the proxy has stopped", "highest_state_id", options.Client.GetHighestStateID())
	return nil
}
