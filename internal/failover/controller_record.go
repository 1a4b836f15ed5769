package failover

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// The promoted disks can all be replaced before the fenced site is exported. So the controllers
// store the plan beside the record. A Coordinator uses their copies only if no promoted disk answers.

// ErrPlanNotStored reports that only the disks that took part in the last promotion can have its plan.
var ErrPlanNotStored = fmt.Errorf("%w, and the controllers store no plan", failoverpb.ErrNoPromotion)

func (v *ClusterView) needsControllerRecord() bool {
	return v.Generation > 1 && len(v.ListPromoted()) == 0
}

// forwardRecord returns those of nodes that have a response of the controller leader, and fails if none has.
func (c *Coordinator) forwardRecord(view *ClusterView, nodes []NodeResponse, record *controlpb.PromotionRecord) ([]NodeResponse, error) {
	answered, err := c.RunStep(view, nodes, &failoverpb.Request{Step: &failoverpb.Request_ForwardRecord{ForwardRecord: record}})
	if len(answered) == 0 {
		return nil, errors.Join(fmt.Errorf("%w, and no controller leader answers", failoverpb.ErrNoPromotion), err)
	}
	return answered, nil
}

// readControllerRecords returns at least one node with its CommittedRecord.
func (c *Coordinator) readControllerRecords(view *ClusterView) ([]NodeResponse, error) {
	return c.forwardRecord(view, view.ListIntact(0, 1), &controlpb.PromotionRecord{})
}

// ReadRecord returns a copy of the last promotion's record. It is nil or has no report if none is stored.
func (c *Coordinator) ReadRecord(view *ClusterView) (*controlpb.PromotionRecord, error) {
	if !view.needsControllerRecord() {
		return proto.CloneOf(view.mergeRecords()), nil
	}
	nodes, err := c.readControllerRecords(view)
	if err != nil {
		return nil, err
	}
	return nodes[0].CommittedRecord, nil
}

// ReadStoredPlan is ReadPromotedPlan, but also finds the copy of the controllers.
func (c *Coordinator) ReadStoredPlan(view *ClusterView) (*failoverpb.Plan, error) {
	if len(view.ListPromoted()) > 0 {
		return c.ReadPromotedPlan(view)
	}
	if !view.needsControllerRecord() {
		return nil, ErrNeverPromoted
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
		return nil, ErrPlanNotStored
	}
	return unpackPlanWithRecord(&failoverpb.Proposal{Generation: uint32(view.Generation), PackedPlan: record.PackedPlan}, record)
}

// commitRecord returns once the controllers have committed the additions of record, which it modifies.
func (c *Coordinator) commitRecord(view *ClusterView, record *controlpb.PromotionRecord) error {
	record.ResumedLogs, record.ResumedShardCount = nil, 0 // Only the controllers change them.
	nodes, err := c.readControllerRecords(view)
	if err != nil {
		return err
	}
	for deadline := c.GetWallTime().Add(timing.AdminOperationTimeout); c.GetWallTime().Before(deadline); {
		if nodes, err = c.forwardRecord(view, nodes[:1], record); err != nil {
			return err
		}
		committed, _ := verdict.MergePromotionRecords(nil, nodes[0].CommittedRecord)
		if _, hasAdditions := verdict.MergePromotionRecords(committed, record); !hasAdditions && committed.Report.Generation == record.Report.Generation {
			return nil
		}
	}
	return fmt.Errorf("the controllers have not committed the promotion's record within %s", timing.AdminOperationTimeout)
}
