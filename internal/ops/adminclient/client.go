package adminclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/rpc"
)

// CallTimeout bounds one call of the Admin service, which a running node answers within MaxAdminOperationTime.
const CallTimeout = timing.MaxAdminOperationTime + 5*time.Second

// ErrUnknownOutcome is wrapped by the error of an action whose response is lost.
var ErrUnknownOutcome = errors.New("may still take effect")

func HasUnknownOutcome(err error) bool { return errors.Is(err, ErrUnknownOutcome) }

// adminError is a gRPC status error that prints only its message.
type adminError struct{ cause error }

func (e adminError) Error() string { return status.Convert(e.cause).Message() }

func (e adminError) Unwrap() error { return e.cause }

// keepUnknownOutcome returns retryError, which also says if the attempt with earlierError may still take effect.
func keepUnknownOutcome(earlierError, retryError error) error {
	if retryError != nil && HasUnknownOutcome(earlierError) && !HasUnknownOutcome(retryError) {
		return fmt.Errorf("%w; an earlier attempt %w", retryError, ErrUnknownOutcome)
	}
	return retryError
}

var (
	// ErrUnreachable is wrapped by the error of a call that no endpoint or no controller leader answers.
	ErrUnreachable = errors.New("the cluster is unreachable")
	// ErrInvalidRequest is wrapped by the refusal of an invalid argument or an unknown name.
	ErrInvalidRequest = errors.New("the request is invalid")
)

// classifiedError adds a class to an error, and leaves its message unchanged.
type classifiedError struct{ cause, class error }

func (e classifiedError) Error() string { return e.cause.Error() }

func (e classifiedError) Unwrap() []error { return []error{e.cause, e.class} }

// Client reaches the Admin service of a cluster. It keeps no connection, so each call selects an endpoint anew.
type Client struct {
	ResolveEndpoints func() (rpc.Endpoints, error)
	DialTimeout      time.Duration
	// CheckClusterVersion may refuse the version of each status, and so each call.
	CheckClusterVersion func(version.Version) error
}

// FetchStatus returns the best status that any endpoint has, and that endpoint.
func (c Client) FetchStatus(ctx context.Context) (*twinkvv1.Status, rpc.Endpoints, error) {
	endpoints, err := c.ResolveEndpoints()
	if err != nil {
		return nil, endpoints, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.DialTimeout)
	defer cancel()
	current, address, err := rpc.FetchStatus(ctx, endpoints)
	if err != nil {
		return nil, endpoints, classifiedError{err, ErrUnreachable}
	}
	// The version of a stale status may precede a finalization.
	if err := c.CheckClusterVersion(version.Version(current.ClusterVersion)); err != nil && !current.Stale {
		return nil, endpoints, err
	}
	endpoints.Addresses = []string{address}
	current.Notices = controlpb.ListNotices(current) // A node with an earlier binary sets none.
	return current, endpoints, nil
}

// SelectPrimarySite returns a Client whose endpoints are the storage nodes of the primary site. Without a controller leader,
// the status does not tell which endpoint reaches that site.
func (c Client) SelectPrimarySite(ctx context.Context) (Client, error) {
	current, endpoints, err := c.FetchStatus(ctx)
	if err != nil || !current.Stale {
		return c, err
	}
	endpoints.Addresses = nil
	for _, node := range current.Nodes {
		if node.Role == controlpb.RoleStorage && node.Site == current.PrimarySite && node.State != "removed" {
			endpoints.Addresses = append(endpoints.Addresses, node.GrpcAddress)
		}
	}
	c.ResolveEndpoints = func() (rpc.Endpoints, error) { return endpoints, nil }
	return c, nil
}

// Call makes one call through a node that reaches the controller leader, if there is one.
func Call[T any](ctx context.Context, c Client, call func(context.Context, twinkvv1.AdminClient) (T, error)) (result T, err error) {
	_, endpoints, err := c.FetchStatus(ctx)
	if err != nil {
		return result, err
	}
	connection, err := endpoints.Dial(endpoints.Addresses[0])
	if err != nil {
		return result, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if result, err = call(ctx, twinkvv1.NewAdminClient(connection)); err == nil {
		return result, nil
	}
	code, cause := status.Code(err), error(adminError{err})
	if code == codes.InvalidArgument || code == codes.NotFound {
		return result, classifiedError{cause, ErrInvalidRequest}
	}
	if controlpb.IsTemporaryRefusal(err) {
		return result, cause
	}
	_, isAction := any(result).(*twinkvv1.OperationResponse)
	if isAction && (code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled) {
		cause = fmt.Errorf("%w; the action %w", cause, ErrUnknownOutcome)
	}
	if code == codes.Unavailable {
		return result, classifiedError{cause, ErrUnreachable}
	}
	return result, cause
}

// ChangeCluster is Call for an operator action.
func (c Client) ChangeCluster(ctx context.Context, call OperationCall) (*twinkvv1.OperationResponse, error) {
	return Call(ctx, c, call)
}

// OperationCall sends one operator action.
type OperationCall = func(context.Context, twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error)
