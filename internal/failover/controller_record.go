package failover

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/agent"
)

// The promoted disks can all be replaced before the fenced site is exported. So from cluster version 4 on, the controllers
// store the plan beside the record. A Coordinator uses their copies only if no promoted disk answers.

var errPlanNotStored = fmt.Errorf("%w, and the controllers store no plan", ErrNoPromotion)

// ForwardRecord executes that step. It bypasses the queue of SubmitRequest, so that no fence waits for a controller.
func (p *Participant) ForwardRecord(request *failoverpb.Request, controllers *agent.Agent, done func(Reply)) {
	state := p.describeNode()
	if err := checkRecipient(state, request); err != nil {
		done(Reply{Err: err})
		return
	}
	controllers.SubmitAdmin("", request.GetForwardRecord(), func(response proto.Message, err error) {
		if err != nil {
			done(Reply{Err: err})
			return
		}
		committed, _ := response.(*controlpb.PromotionRecord)
		done(Reply{Response: &failoverpb.Response{State: state, CommittedRecord: committed}})
	})
}

func (v *clusterView) needsControllerRecord() bool {
	return v.Generation > 1 && v.ClusterVersion >= version.V4 && len(v.listPromoted()) == 0
}

// forwardRecord returns those of nodes that have a response of the controller leader, and fails if none has.
func (c *Coordinator) forwardRecord(view *clusterView, nodes []nodeResponse, record *controlpb.PromotionRecord) ([]nodeResponse, error) {
	answered, err := c.runStep(view, nodes, &failoverpb.Request{Step: &failoverpb.Request_ForwardRecord{ForwardRecord: record}})
	if len(answered) == 0 {
		return nil, errors.Join(fmt.Errorf("%w, and no controller leader answers", ErrNoPromotion), err)
	}
	return answered, nil
}

// readControllerRecords returns at least one node with its CommittedRecord.
func (c *Coordinator) readControllerRecords(view *clusterView) ([]nodeResponse, error) {
	return c.forwardRecord(view, view.listIntact(0, 1), &controlpb.PromotionRecord{})
}

// readRecord returns a copy of the last promotion's record. It is nil or has no report if none is stored.
func (c *Coordinator) readRecord(view *clusterView) (*controlpb.PromotionRecord, error) {
	if !view.needsControllerRecord() {
		return proto.CloneOf(view.mergeRecords()), nil
	}
	nodes, err := c.readControllerRecords(view)
	if err != nil {
		return nil, err
	}
	return nodes[0].CommittedRecord, nil
}

// readStoredPlan is readPlan, but also finds the copy of the controllers.
func (c *Coordinator) readStoredPlan(view *clusterView) (*failoverpb.Plan, error) {
	if len(view.listPromoted()) > 0 {
		return c.readPlan(view)
	}
	if !view.needsControllerRecord() {
		return nil, errPlanNotStored
	}
	nodes, err := c.readControllerRecords(view)
	if err == nil {
		nodes, err = c.forwardRecord(view, nodes[:1], &controlpb.PromotionRecord{IsPlanRequested: true})
	}
	if err != nil {
		return nil, err
	}
	record := nodes[0].CommittedRecord
	if len(record.GetPackedPlan()) == 0 {
		return nil, errPlanNotStored
	}
	return unpackPlanWithRecord(&failoverpb.Proposal{Generation: uint32(view.Generation), PackedPlan: record.PackedPlan}, record)
}

// commitRecord returns once the controllers have committed the additions of record, which it modifies.
func (c *Coordinator) commitRecord(view *clusterView, record *controlpb.PromotionRecord) error {
	record.ResumedLogs, record.ResumedShardCount = nil, 0 // Only the controllers change them.
	nodes, err := c.readControllerRecords(view)
	if err != nil {
		return err
	}
	for deadline := c.GetWallTime().Add(timing.AdminOperationTimeout); c.GetWallTime().Before(deadline); {
		if nodes, err = c.forwardRecord(view, nodes[:1], record); err != nil {
			return err
		}
		committed, _ := MergePromotionRecords(nil, nodes[0].CommittedRecord)
		if _, hasAdditions := MergePromotionRecords(committed, record); !hasAdditions && committed.Report.Generation == record.Report.Generation {
			return nil
		}
	}
	return fmt.Errorf("the controllers have not committed the promotion's record within %s", timing.AdminOperationTimeout)
}
