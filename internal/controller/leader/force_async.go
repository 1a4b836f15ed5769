package leader

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
)

// forceAsync exempts the next async state, and no later one, from every mode.Guard. It is accepted only while a
// guard blocks that state, so it cannot take effect long after the operator's confirmation.
func (l *Leader) forceAsync(clusterName string) (*controlpb.Change, string, error) {
	next := l.state.Mode
	id := next.ActiveID.GetNextAsync()
	switch {
	case clusterName != l.options.ClusterName:
		return nil, "", status.Errorf(codes.InvalidArgument, "cluster name=%q: this cluster is %q",
			clusterName, l.options.ClusterName)
	case next.ActiveID == id:
		return nil, "the mode is already async", nil
	case l.arbiter.GetReply(l.now).IsFenced:
		return nil, "", status.Error(codes.FailedPrecondition,
			"the arbiter has fenced this generation; run `twinkv dr promote` in the secondary site")
	case next.ForcedID == id:
		return nil, fmt.Sprintf("state %d is already forced", id), nil
	case !l.modeMachine.IsAsyncBlocked():
		return nil, "", status.Errorf(codes.FailedPrecondition,
			"no switch to async is blocked, which takes up to async_after=%s of an outage; "+
				"for planned work, run `twinkv maintenance start`", l.state.Settings.AsyncAfter)
	}
	next.ForcedID = id
	detail := fmt.Sprintf("forced async state %d, and confirmed that no promotion takes place", id)
	return &controlpb.Change{Mode: metadata.EncodeMode(&next)}, detail, nil
}
