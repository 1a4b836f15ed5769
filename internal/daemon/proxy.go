package daemon

import (
	"context"

	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/metrics"
)

// RunProxy runs a proxy until ctx ends. It sets options.Gatherer, options.Observer and options.HandleFailure.
func RunProxy(ctx context.Context, options server.ProxyOptions) error {
	startCollectorTuning(0, func() bool { return false })
	limitProcessorCount()
	options.Gatherer, options.Observer = metrics.NewProxyRegistry(options.Client)
	serveContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	options.HandleFailure = stop
	proxy, err := server.StartProxy(options)
	if err != nil {
		return err
	}
	addresses := proxy.GetAddresses()
	options.Logger.Info("the proxy is listening", "grpc_address", addresses.GRPC, "http_address", addresses.HTTP)
	<-serveContext.Done()
	proxy.Close()
	options.Logger.Info("the proxy has stopped", "highest_state_id", options.Client.GetHighestStateID())
	if ctx.Err() == nil {
		return context.Cause(serveContext)
	}
	return nil
}
