package driver

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

// historyGroupCount is the number of tags of a history. Each has the keys a, b and sum.
const historyGroupCount = 24

// history is a sequential client on keys of its own. It records its requests and the operator's commands as steps.
type history struct {
	*driver
	store *client.Client
	// prefix starts each key and request ID.
	prefix       string
	steps        []record.RecoveryStep
	requestCount int
}

// recordHistory records the steps of function, which the checker judges under promise.
func (d *driver) recordHistory(promise string, function func(*history)) {
	options, err := client.LoadOptions(d.ConfigPath)
	d.checkError(err)
	store, err := client.Connect(d.ctx, options)
	if d.checkError(err); err != nil {
		return
	}
	defer store.Close()
	h, start := &history{driver: d, store: store, prefix: "histories/" + rand.Text()[:6] + "/"}, record.GetTime()
	function(h)
	d.checkError(d.appendEvent(start, record.Event{Kind: record.EventRecoveryHistory, Detail: promise, Steps: h.steps}))
}

// addStep omits the steps after the driver has stopped, whose commands did not run.
func (h *history) addStep(step record.RecoveryStep) {
	if h.ctx.Err() == nil {
		h.steps = append(h.steps, step)
	}
}

func (h *history) formatKey(group int, name string) string {
	return fmt.Sprintf("%s{%s%d}/%s", h.prefix, h.prefix, group, name)
}

// repeatUntilSuccess stops the driver if attempt still fails after recoveryTimeout.
func (h *history) repeatUntilSuccess(attempt func(context.Context) error) {
	for deadline := time.Now().Add(recoveryTimeout); h.ctx.Err() == nil; h.sleepFor(pollInterval) {
		err := attempt(h.ctx)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			h.fail(fmt.Errorf("a request for prefix=%s failed for %s: %w", h.prefix, recoveryTimeout, err))
		}
	}
}

// sendRequest repeats the request of step until it has an acknowledgment or a final error.
func (h *history) sendRequest(request record.RecoveryStep) record.RecoveryStep {
	step := record.RecoveryStep{Kind: record.StepWrite, RequestID: request.RequestID, Writes: request.Writes}
	transaction := &client.Transaction{RequestID: []byte(step.RequestID)}
	for _, write := range step.Writes {
		entry := client.Write{Key: []byte(write.Key), Value: []byte(write.Value), Delete: write.Delete}
		if write.Amount != 0 {
			entry.Add = &client.Addition{Amount: write.Amount}
		}
		transaction.Writes = append(transaction.Writes, entry)
	}
	h.repeatUntilSuccess(func(ctx context.Context) error {
		result, err := h.store.Commit(ctx, transaction)
		step.Version, step.Shard, step.BothSites, step.Replayed = result.Version, result.Shard, result.BothSites, result.Replayed
		switch code := client.GetCode(err); code {
		case client.CodePartlyReverted, client.CodePartlyApplied, client.CodeRequestIDReused, client.CodeNotInteger:
			step.Code = string(code)
			return nil
		default:
			return err
		}
	})
	h.addStep(step)
	return step
}

func (h *history) sendWrites(writes ...record.RecoveryWrite) record.RecoveryStep {
	h.requestCount++
	return h.sendRequest(record.RecoveryStep{RequestID: fmt.Sprint(h.prefix, h.requestCount), Writes: writes})
}

func (h *history) makePut(group int, name string) record.RecoveryWrite {
	return record.RecoveryWrite{Key: h.formatKey(group, name), Value: rand.Text()}
}

func (h *history) makeAddition(group int) record.RecoveryWrite {
	return record.RecoveryWrite{Key: h.formatKey(group, "sum"), Amount: int64(1 + h.drawInteger(1_000_000))}
}

// fillGroups gives every key a value.
func (h *history) fillGroups() (requests []record.RecoveryStep) {
	for group := range historyGroupCount {
		requests = append(requests, h.sendWrites(h.makePut(group, "a"), h.makePut(group, "b"), h.makeAddition(group)))
	}
	return requests
}

// sendRandomWrites sends count transactions. Most have an addition, whose sum shows how often they were executed.
func (h *history) sendRandomWrites(count int, mayHaveSeveralTags bool) (requests []record.RecoveryStep) {
	for range count {
		group := h.drawInteger(historyGroupCount)
		put := h.makePut(group, []string{"a", "b"}[h.drawInteger(2)])
		choices := [][]record.RecoveryWrite{
			{put}, {h.makeAddition(group)}, {put, h.makeAddition(group)}, {{Key: put.Key, Delete: true}, h.makeAddition(group)},
		}
		if mayHaveSeveralTags {
			choices = append(choices, []record.RecoveryWrite{put, h.makeAddition((group + 1) % historyGroupCount)})
		}
		requests = append(requests, h.sendWrites(choices[h.drawInteger(len(choices))]...))
	}
	return requests
}

// retryAndRead repeats requests between two reads of all keys.
func (h *history) retryAndRead(requests []record.RecoveryStep) {
	h.readKeys()
	for _, request := range requests {
		h.sendRequest(request)
	}
	h.readKeys()
}

func (h *history) readKeys() {
	step := record.RecoveryStep{Kind: record.StepRead}
	h.repeatUntilSuccess(func(ctx context.Context) error {
		step.Items = map[string]record.RecoveryItem{}
		for page, err := range h.store.ScanPages(ctx, client.ScanOptions{Prefix: []byte(h.prefix)}) {
			if err != nil {
				return err
			}
			for _, item := range page.Items {
				step.Items[string(item.Key)] = record.RecoveryItem{Value: string(item.Value), Version: item.Version}
			}
		}
		return nil
	})
	h.addStep(step)
}

// findLayout returns that of the shard of group, or the zero value if the driver has stopped.
func (h *history) findLayout(group int) shardLayout {
	shard := h.store.ComputeShard([]byte(h.formatKey(group, "a")))
	for _, layout := range h.listLayouts() {
		if layout.Shard == shard {
			return layout
		}
	}
	return shardLayout{}
}

// suspendWrites stops the recorder's writes and transfers while function runs, so that a recovery can drop only writes of a
// history. The recorder's reads continue, and its earlier writes must survive.
func (d *driver) suspendWrites(function func()) {
	d.checkError(d.Transfers.FinishRound(d.ctx))
	resume := d.Restrictions.SuspendWrites()
	d.sleepFor(time.Second) // A write whose caller has disconnected ends.
	function()
	resume()
	d.Transfers.StartRound(d.ctx)
}

// recordFeedInterruption is recordHistory for a recovery that may end the cursors of the feed. The consumers catch up before
// and after it, so that they skip no change of another scenario.
func (d *driver) recordFeedInterruption(promise string, function func(*history)) {
	d.waitForFeeds()
	d.recordDuring(record.Event{Kind: record.EventFeedInterruption}, func() {
		d.recordHistory(promise, function)
		d.waitUntilHealthy()
		d.waitForFeeds()
	})
}

func (d *driver) waitForFeeds() {
	start := time.Now()
	d.waitForStatus("a new cursor of each feed consumer", func(status) bool { return d.Restrictions.HaveFeedsPassed(start) })
}
