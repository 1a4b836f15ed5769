package leader

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// completionTimeout is how long an applied operation may stay incomplete before its caller gets the cause.
const completionTimeout = timing.MaxAdminOperationTime / 2

// answerOperation sends the result of a finished operation. An incomplete one gets no final response, so its node repeats
// the request, if necessary to the next leader.
func (l *Leader) answerOperation(finished *operation) {
	err, blocker := finished.refusal, ""
	if err == nil {
		blocker = l.findCompletionBlocker(finished.request)
	}
	if blocker != "" && l.now.Sub(finished.finishedAt) >= completionTimeout {
		err = status.Errorf(codes.Unavailable, "%s, but %s, and repeat the command", finished.response.Detail, blocker)
	}
	envelope := controlpb.MakeAdminResponse(finished.id, finished.response, err)
	response := envelope.AdminResponse
	response.Term, response.Provisional = uint64(l.proposer.GetTerm()), blocker != "" && err == nil
	if !response.Provisional || finished.acceptsProvisional {
		l.options.SendEnvelope(finished.from, envelope)
	}
}

// findCompletionBlocker returns why the operator cannot rely on the applied request yet, with the remedy, or "".
func (l *Leader) findCompletionBlocker(request proto.Message) string {
	switch request := request.(type) {
	case *twinkvv1.RemoveNodeRequest:
		node, _, err := l.state.FindNamedNode(request.Name)
		if err == nil && node.Role == topology.RoleController && (!l.group.AreVotersSettled() || !l.proposer.IsFullyApplied()) {
			return "the controllers may still need its vote; keep it running, start those that are down"
		}
	case *twinkvv1.FinalizeUpgradeRequest:
		return l.findUnstoredVersion(request)
	}
	return ""
}
