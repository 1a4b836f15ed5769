package cli

import (
	"cmp"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/daemon"
	"github.com/puvela/twinkv/internal/server"
)

func newProxyCommand(globals *cmdutil.Globals) *cobra.Command {
	var options server.ProxyOptions
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve gRPC and HTTP beside an application, with the Go client's routing and failover",
		Long: "Serve the key-value operations over gRPC and HTTP on loopback, and send them to the shards' leaders.\n" +
			"Every local caller has the role of the proxy's certificate, which --identity selects.",
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&options.Addresses.GRPC, "grpc-address", "127.0.0.1:7410", "loopback host:port for gRPC; port 0 selects a free one")
	command.Flags().StringVar(&options.Addresses.HTTP, "http-address", "127.0.0.1:7411", "loopback host:port for HTTP, probes and metrics")
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := cmp.Or(
			server.ValidateProxyAddress("--grpc-address", options.Addresses.GRPC),
			server.ValidateProxyAddress("--http-address", options.Addresses.HTTP))
		if err != nil {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		if err := disableCoreDumps(); err != nil {
			return err
		}
		if options.Endpoints, err = globals.ResolveEndpoints(); err != nil {
			return err
		}
		if options.Client, err = globals.ConnectClient(command.Context()); err != nil {
			return err
		}
		defer options.Client.Close()
		options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
		return daemon.RunProxy(command.Context(), options)
	}
	return command
}
