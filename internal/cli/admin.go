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
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// adminTimeout bounds one call of the Admin service, which a running node answers within MaxAdminOperationTime.
const adminTimeout = timing.MaxAdminOperationTime + 5*time.Second

// errUnknownOutcome is wrapped by the error of an action whose response is lost.
var errUnknownOutcome = errors.New("may still take effect")

func hasUnknownOutcome(err error) bool { return errors.Is(err, errUnknownOutcome) }

// adminError is a gRPC status error that prints only its message.
type adminError struct{ cause error }

func (e adminError) Error() string { return status.Convert(e.cause).Message() }

func (e adminError) Unwrap() error { return e.cause }

// keepUnknownOutcome returns retryError, which also says if the attempt with earlierError may still take effect.
func keepUnknownOutcome(earlierError, retryError error) error {
	if retryError != nil && hasUnknownOutcome(earlierError) && !hasUnknownOutcome(retryError) {
		return fmt.Errorf("%w; an earlier attempt %w", retryError, errUnknownOutcome)
	}
	return retryError
}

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
	if err := g.checkClusterVersion(version.Version(current.ClusterVersion)); err != nil {
		return nil, endpoints, err
	}
	endpoints.Addresses = []string{address}
	current.Notices = controlpb.ListNotices(current) // A node with an earlier binary sets none.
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
	code, cause := status.Code(err), error(adminError{err})
	if code == codes.InvalidArgument || code == codes.NotFound {
		return result, attachExitCode(exitUsage, cause)
	}
	if controlpb.IsTemporaryRefusal(err) {
		return result, cause
	}
	_, isAction := any(result).(*twinkvv1.OperationResponse)
	if isAction && (code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled) {
		cause = fmt.Errorf("%w; the action %w", cause, errUnknownOutcome)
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

// runAndWait is runOperation, which then waits until condition, if it is not nil, is met.
func runAndWait(globals *globalFlags, command *cobra.Command, call operationCall, condition *waitCondition) error {
	response, err := callAdmin(globals, command, call)
	if err != nil {
		return err
	}
	return finishOperation(globals, command, response, condition)
}

// finishOperation waits until condition, if it is not nil, is met, and prints response.
func finishOperation(globals *globalFlags, command *cobra.Command, response *twinkvv1.OperationResponse, condition *waitCondition) error {
	if condition != nil {
		if err := waitForStatus(globals, command, *condition); err != nil {
			return fmt.Errorf("%s, and stopped waiting: %w", response.Detail, err)
		}
		response.Detail += "; finished"
	}
	return globals.printResult(command, response, func(t *table) { t.addRow(response.Detail) })
}
