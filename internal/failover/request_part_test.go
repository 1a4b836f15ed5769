package failover_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/failovertest"
)

func TestPlanAboveMessageLimitIsAccepted(t *testing.T) {
	_, coordinator, view := failovertest.NewLimitedNode(t, 1)
	runStep := func(request *failoverpb.Request) *failoverpb.Proposal {
		answered, err := coordinator.RunStep(view, view.ListIntact(0), request)
		require.NoError(t, err)
		return answered[0].Proposal
	}
	runStep(&failoverpb.Request{Step: &failoverpb.Request_Fence{Fence: &twinkvv1.Fence{Generation: 1}}})
	proposal := &failoverpb.Proposal{Generation: 2, PackedPlan: bytes.Repeat([]byte("123"), command.MaxRequestSize)}
	runStep(&failoverpb.Request{Step: &failoverpb.Request_Accept{Accept: proposal}})
	stored := runStep(&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Proposal: true}}})
	require.True(t, proto.Equal(proposal, stored))
}
