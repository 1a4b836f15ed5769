package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

const kindOversizedWrite = "oversized-write"

// checkCalls checks what each response promises by itself.
func (c *checker) checkCalls() {
	for _, status := range c.Statuses {
		c.maxWriteStall = max(c.maxWriteStall, time.Duration(status.MaxWriteStallMs)*time.Millisecond)
	}
	current := c.listCurrentStatuses()
	for _, write := range c.Writes {
		kind := "write"
		if isOversized(write) {
			kind = kindOversizedWrite
		}
		for _, attempt := range write.Attempts {
			c.checkCall(kind, attempt.Call, attempt.GetDuration())
			c.checkLimits(write, attempt)
			c.checkMajority(write, attempt)
			if attempt.Code == "" {
				c.checkAcknowledgment(write, attempt, current)
				c.checkSeparation(write, attempt)
			}
		}
	}
	for _, read := range c.Reads {
		c.checkReadCall("", read)
	}
	for _, snapshot := range c.Snapshots {
		if snapshot.Source != record.SourceSecondary || snapshot.Code != "" {
			c.checkCall("snapshot", snapshot.Call, snapshot.GetDuration())
		}
		for _, read := range snapshot.Reads {
			c.checkReadCall("snapshot-", read)
		}
	}
	c.result.Figures["seconds"] = int64(record.Interval{Start: c.Statuses[0].Start, End: c.Statuses[len(c.Statuses)-1].End}.GetDuration().Seconds())
	c.result.Figures["status_polls"] = int64(len(c.Statuses))
}

func (c *checker) checkReadCall(kindPrefix string, read *record.Read) {
	if read.PageCount == 0 {
		c.checkCall(kindPrefix+"get", read.Call, read.GetDuration())
	} else {
		c.checkCall(kindPrefix+"scan", read.Call, read.LongestPage)
	}
}

// isToUnresponsiveNode reports whether call depended on a node that did not run. Its caller needs its own timeout.
func (c *checker) isToUnresponsiveNode(call record.Call) bool {
	return call.Node != "" && c.findEvent(record.EventUnresponsive, func(event *record.Event) bool {
		return event.Overlaps(call.Interval) && (len(event.Nodes) == 0 || slices.Contains(event.Nodes, call.Node))
	}) != nil
}

// checkCall checks the outcome of call, and the duration of its longest request.
func (c *checker) checkCall(kind string, call record.Call, duration time.Duration) {
	figures := c.result.Figures
	figures["calls"]++
	figures["calls/"+kind]++
	figures["calls/"+call.Transport]++
	if call.Code != "" {
		figures["errors/"+kind+"/"+call.Code+"/"+call.Outcome]++
	}
	if c.fails(PromiseDeadline, call.Code == "" || call.Outcome == record.OutcomeNotApplied || call.Outcome == record.OutcomeUnknown) {
		c.addExample(PromiseDeadline, "%s %s at %s failed with code=%s and outcome=%q", call.Transport, kind, formatInterval(call.Interval), call.Code, call.Outcome)
	}
	if c.isToUnresponsiveNode(call) {
		name := "longest_call_to_unresponsive_node_ms/" + call.Transport
		figures[name] = max(figures[name], duration.Milliseconds())
		return
	}
	name := "longest_call_ms/" + call.Transport
	figures[name] = max(figures[name], duration.Milliseconds())
	if duration > c.maxWriteStall {
		figures["late_calls/"+call.Transport]++
	}
	if c.fails(PromiseDeadline, duration <= c.maxWriteStall+c.options.DeadlineTolerance) {
		c.addExample(PromiseDeadline, "%s %s at %s took %s with code=%q, node=%q, max_write_stall=%s",
			call.Transport, kind, formatInterval(call.Interval), duration, call.Code, call.Node, c.maxWriteStall)
	}
	// The Go client and the proxy outlast every fault of the cluster. An HTTP server may close the connection
	// instead of reading an oversized body.
	needsResponse := call.Node == "" && !call.HasShortDeadline && kind != kindOversizedWrite
	if needsResponse && c.fails(PromiseDeadline, call.Code != record.CodeConnectionFailed) {
		c.addExample(PromiseDeadline, "%s %s at %s got no response", call.Transport, kind, formatInterval(call.Interval))
	}
}

func isOversized(write *record.Write) bool {
	requestSize := 0
	for _, mutation := range write.Mutations {
		if len(mutation.Key) > 4<<10 || mutation.ValueSize > 1<<20 {
			return true
		}
		requestSize += len(mutation.Key) + mutation.ValueSize
	}
	return requestSize > 4<<20
}

func (c *checker) checkLimits(write *record.Write, attempt record.Attempt) {
	holds := attempt.Code != record.CodeLimitExceeded
	if isOversized(write) {
		// The recorder's own short deadline, a dead node or a full queue can come before the size check.
		holds = attempt.Code == record.CodeConnectionFailed || attempt.Code == record.CodeNoResponse || attempt.Outcome == record.OutcomeNotApplied
	}
	if c.fails(PromiseLimits, holds) {
		c.addExample(PromiseLimits, "write=%d with is_oversized=%t ended with code=%q, outcome=%q", write.ID, isOversized(write), attempt.Code, attempt.Outcome)
	}
}

func (c *checker) checkAcknowledgment(write *record.Write, attempt record.Attempt, currentStatuses []*record.Status) {
	c.result.Figures["acknowledgments/"+attempt.Mode]++
	if c.fails(PromiseStateID, attempt.StateID > 0 && attempt.Mode == getMode(attempt.StateID) && attempt.Version > 0 && attempt.Shard == write.Shard) {
		c.addExample(PromiseStateID, "write=%d of shard=%d has the acknowledgment %+v", write.ID, write.Shard, attempt)
	}
	if c.fails(PromiseBothSites, attempt.BothSites || !isSync(attempt.StateID) && !write.RequireBothSites) {
		c.addExample(PromiseBothSites, "write=%d with require_both_sites=%t has the acknowledgment %+v", write.ID, write.RequireBothSites, attempt)
	}
	// The state was active before the acknowledgment. Status shows a sync state only once the secondary site has persisted it.
	if index := sort.Search(len(currentStatuses), func(index int) bool { return currentStatuses[index].Start > attempt.End }); index < len(currentStatuses) {
		status := currentStatuses[index]
		if c.fails(PromiseStateID, status.StateID >= attempt.StateID || isSync(attempt.StateID) && status.StateID+1 == attempt.StateID) {
			c.addExample(PromiseStateID, "write=%d has state_id=%d, but the later status at %s has %d", write.ID, attempt.StateID, formatInterval(status.Interval), status.StateID)
		}
	}
	for _, promotion := range c.promotions {
		isOld := attempt.StateID < promotion.StateID
		if c.fails(PromiseOperatorOnly, isOld && attempt.Start <= promotion.FencedAt || !isOld && attempt.End >= promotion.Start) {
			c.addExample(PromiseOperatorOnly, "write=%d at %s has state_id=%d, but state_id=%d was promoted at %s",
				write.ID, formatInterval(attempt.Interval), attempt.StateID, promotion.StateID, formatInterval(promotion.Interval))
		}
		mayBeReplay := !isOld && write.Attempts[0].Start <= promotion.FencedAt
		if c.fails(PromiseVersions, mayBeReplay || isOld == (getGeneration(attempt.Version) < promotion.Generation)) {
			c.addExample(PromiseVersions, "write=%d has version=%d and state_id=%d, which belong to different generations", write.ID, attempt.Version, attempt.StateID)
		}
	}
}

// checkSeparation checks the acknowledgment of a write that was first sent while the sites were separated.
func (c *checker) checkSeparation(write *record.Write, attempt record.Attempt) {
	lifetime := record.Interval{Start: write.Attempts[0].Start, End: attempt.End}
	if event := c.findEvent(record.EventSitesSeparated, func(event *record.Event) bool { return event.Contains(lifetime) }); event != nil {
		c.result.Figures["acknowledgments_while_separated"]++
		if c.fails(PromiseBothSites, !attempt.BothSites && !isSync(attempt.StateID)) {
			c.addExample(PromiseBothSites, "write=%d has the acknowledgment %+v while the sites were separated at %s", write.ID, attempt, formatInterval(event.Interval))
		}
	}
}

func (c *checker) checkMajority(write *record.Write, attempt record.Attempt) {
	for _, event := range c.eventsByKind[record.EventNoMajority] {
		isAffected := event.Contains(attempt.Interval) && event.AffectsShard(write.Shard)
		if isAffected && c.fails(PromiseMajority, attempt.Code != "" && !isRejection(attempt.Code)) {
			c.addExample(PromiseMajority, "write=%d of shard=%d committed without a majority at %s", write.ID, write.Shard, formatInterval(attempt.Interval))
		}
	}
}
