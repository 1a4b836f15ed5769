package promotion

import (
	"cmp"
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// fenceParticipants tracks the secondary nodes that have executed every step of one fence. A node with a hung disk can
// answer the probe and list its logs from memory. It counts as missing from its first failed step, so it costs one timeout.
type fenceParticipants struct {
	coordinator *failover.Coordinator
	view        *failover.ClusterView
	nodes       []failover.NodeResponse
	// logResponses is the result of ReadLogs.
	logResponses []failover.NodeResponse
	// failures has the errors of the nodes that a step has removed from nodes.
	failures error
}

func (f *fenceParticipants) runStep(request *failoverpb.Request) {
	nodes, err := f.coordinator.RunStep(f.view, f.nodes, request)
	f.nodes, f.failures = nodes, errors.Join(f.failures, err)
}

func (f *fenceParticipants) readLogs() {
	f.runStep(&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	f.logResponses = f.nodes
}

// checkPromotable applies CheckQuorum and checkCoverage to the remaining nodes.
func (f *fenceParticipants) checkPromotable(confirmation string) error {
	if err := f.view.CheckQuorum(f.nodes, f.failures); err != nil {
		return err
	}
	responses := slices.DeleteFunc(slices.Clone(f.logResponses), func(node failover.NodeResponse) bool { return !failover.ContainsNode(f.nodes, node.ID) })
	coverage, err := computeCoverage(f.view, f.view.GetSecondarySite(), responses)
	if err := cmp.Or(err, checkCoverage(f.view, coverage, confirmation)); err != nil {
		return errors.Join(err, f.failures)
	}
	return nil
}
