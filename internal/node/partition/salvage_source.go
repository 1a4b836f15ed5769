package partition

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// SurveyReplica reads the whole replica of shard, and passes its description to done. That is nil if the node has no
// data of the shard.
func (p *Partition) SurveyReplica(shard base.ShardID, done func(*kv.Survey, error)) {
	r := p.findReplica(shard)
	if state, exists := p.store.GetShardState(shard); r == nil || !exists || state.Applied.IsLogOnly {
		done(nil, nil)
		return
	}
	damagedRanges, firstApplied := p.repair.damagedRanges, r.group.GetAppliedMeta().EntryID
	var unreadable, readable kv.Loss
	var err error
	p.submitStorageTask(env.QueueHistory, func() error {
		if unreadable, err = p.store.FindUnreadableRecords(shard, damagedRanges); err == nil {
			readable, err = p.store.FindReadableRecords(shard, damagedRanges)
		}
		return nil
	}, func() {
		if err != nil || r.isRemoved {
			done(nil, err)
			return
		}
		state, _ := p.store.GetShardState(shard)
		survey := p.store.MakeSurvey(shard, r.group.GetAppliedMeta())
		survey.Unreadable, survey.Entries = unreadable, slices.Clone(r.getUnappliedEntries(r.group.GetLastID().Index))
		survey.Readable = readable
		survey.IsStopped = !r.canApply() && state.Applied.EntryID == firstApplied && survey.GetApplied() == firstApplied
		for _, keys := range damagedRanges {
			survey.DamagedRanges = kv.MergeLosses(survey.DamagedRanges, p.store.ComputeRangeLoss(shard, keys))
		}
		done(survey, nil)
	})
}

// ReadReplica calls read on a worker, with the current state of shard, and then done on the node's thread.
func (p *Partition) ReadReplica(shard base.ShardID, read func(*kv.Image) error, done func(error)) {
	r := p.findReplica(shard)
	if r == nil {
		done(fmt.Errorf("%w: shard=%d", kv.ErrShardNotFound, shard))
		return
	}
	var image *kv.Image
	var err error
	// The apply queues pause while a range is discarded, during which no view may be opened.
	r.getApplyQueue().addBarrier(func() error {
		image, err = p.store.OpenImage(shard)
		return nil
	}, func() {
		if err != nil {
			done(err)
			return
		}
		p.submitStorageTask(env.QueueHistory, func() error {
			err = read(image)
			return image.Close()
		}, func() { done(err) })
	})
}
