package cmdutil

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/adminclient"
)

// MakeAdminClient returns a client for the cluster that the flags select.
func (g *Globals) MakeAdminClient() adminclient.Client {
	return adminclient.Client{ResolveEndpoints: g.ResolveEndpoints, DialTimeout: g.DialTimeout, CheckClusterVersion: g.CheckClusterVersion}
}

// FetchStatus returns the best status that any endpoint has, and that endpoint.
func (g *Globals) FetchStatus(ctx context.Context) (*twinkvv1.Status, rpc.Endpoints, error) {
	return g.MakeAdminClient().FetchStatus(ctx)
}

// MakeProgressPrinter returns a function that prints a line to stderr.
func MakeProgressPrinter(command *cobra.Command) func(string) {
	return func(progress string) { command.PrintErrln(QuoteUnprintable(progress)) }
}

// CallAdmin makes one call through a node that reaches the controller leader, if there is one.
func CallAdmin[T any](globals *Globals, command *cobra.Command, call func(context.Context, twinkvv1.AdminClient) (T, error)) (T, error) {
	return adminclient.Call(command.Context(), globals.MakeAdminClient(), call)
}

// RunOperation performs an operator action and prints its result.
func RunOperation(globals *Globals, command *cobra.Command, call adminclient.OperationCall) error {
	return RunAndWait(globals, command, call, nil)
}

// RunAndWait is RunOperation, which then waits until condition, if it is not nil, is met.
func RunAndWait(globals *Globals, command *cobra.Command, call adminclient.OperationCall, condition *adminclient.Condition) error {
	response, err := CallAdmin(globals, command, call)
	if err != nil {
		return err
	}
	return FinishOperation(globals, command, response, condition)
}

// FinishOperation waits until condition, if it is not nil, is met, and prints response.
func FinishOperation(globals *Globals, command *cobra.Command, response *twinkvv1.OperationResponse, condition *adminclient.Condition) error {
	if condition != nil {
		if err := globals.MakeAdminClient().WaitForStatus(command.Context(), *condition, MakeProgressPrinter(command)); err != nil {
			return fmt.Errorf("%s, and stopped waiting: %w", response.Detail, err)
		}
		response.Detail += "; finished"
	}
	return globals.PrintResult(command, response, func(t *Table) { t.AddRow(response.Detail) })
}
