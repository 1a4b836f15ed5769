package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const (
	// adminTimeout bounds one call of the Admin service, which a running node answers within MaxAdminOperationTime.
	adminTimeout     = timing.MaxAdminOperationTime + 5*time.Second
	progressInterval = 200 * time.Millisecond
)

// fetchStatus returns the best status that any endpoint has, and that endpoint.
func (g *globalFlags) fetchStatus(ctx context.Context) (*twinkvv1.Status, rpc.Endpoints, error) {
	endpoints, err := g.resolveEndpoints()
	if err != nil {
		return nil, endpoints, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.dialTimeout)
	defer cancel()
	current, address, err := rpc.FetchStatus(ctx, endpoints)
	if err != nil {
		return nil, endpoints, attachExitCode(exitUnreachable, err)
	}
	endpoints.Addresses = []string{address}
	return current, endpoints, nil
}

// callAdmin makes one call through a node that reaches the controller leader, if there is one.
func callAdmin[T any](globals *globalFlags, command *cobra.Command, call func(context.Context, twinkvv1.AdminClient) (T, error)) (T, error) {
	return callAdminWithContext(command.Context(), globals, call)
}

func callAdminWithContext[T any](ctx context.Context, globals *globalFlags, call func(context.Context, twinkvv1.AdminClient) (T, error)) (result T, err error) {
	_, endpoints, err := globals.fetchStatus(ctx)
	if err != nil {
		return result, err
	}
	connection, err := endpoints.Dial(endpoints.Addresses[0])
	if err != nil {
		return result, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	if result, err = call(ctx, twinkvv1.NewAdminClient(connection)); err == nil {
		return result, nil
	}
	code, cause := status.Code(err), errors.New(status.Convert(err).Message())
	if code == codes.InvalidArgument || code == codes.NotFound {
		return result, attachExitCode(exitUsage, cause)
	}
	if code == codes.Unavailable {
		return result, attachExitCode(exitUnreachable, cause)
	}
	return result, cause
}

type operationCall = func(context.Context, twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error)

// runOperation performs an operator action and prints its result.
func runOperation(globals *globalFlags, command *cobra.Command, call operationCall) error {
	return runAndWait(globals, command, call, nil)
}

// runAndWait is runOperation, which then waits until isFinished, if it is not nil, accepts a status.
func runAndWait(globals *globalFlags, command *cobra.Command, call operationCall, isFinished func(*twinkvv1.Status) bool) error {
	response, err := callAdmin(globals, command, call)
	if err != nil {
		return err
	}
	if isFinished != nil {
		if err := waitForStatus(globals, command, isFinished); err != nil {
			return fmt.Errorf("%s, and stopped waiting: %w", response.Detail, err)
		}
		response.Detail += "; finished"
	}
	return globals.printResult(command, response, func(t *table) { t.addRow(response.Detail) })
}

// waitForStatus polls the controller, and prints each change of its progress to stderr.
func waitForStatus(globals *globalFlags, command *cobra.Command, accept func(*twinkvv1.Status) bool) error {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for printed := ""; ; {
		progress := "waiting for a controller leader"
		if current, _, err := globals.fetchStatus(command.Context()); err == nil && !current.Stale {
			if accept(current) {
				return nil
			}
			if progress = current.Operation; progress == "" && current.WaitingFor != "" {
				progress = "waiting for " + current.WaitingFor
			}
		}
		if progress != printed && progress != "" {
			printed = progress
			fmt.Fprintln(command.ErrOrStderr(), quoteUnprintable(progress))
		}
		select {
		case <-command.Context().Done():
			return context.Cause(command.Context())
		case <-ticker.C:
		}
	}
}

// addWaitFlag adds --no-wait, and returns a function that returns nil instead of its argument if it is set.
func addWaitFlag(command *cobra.Command) func(func(*twinkvv1.Status) bool) func(*twinkvv1.Status) bool {
	noWait := command.Flags().Bool("no-wait", false, "return once the controller has accepted the request")
	return func(isFinished func(*twinkvv1.Status) bool) func(*twinkvv1.Status) bool {
		if *noWait {
			return nil
		}
		return isFinished
	}
}
