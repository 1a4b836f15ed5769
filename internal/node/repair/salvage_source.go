package repair

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// SurveyReplica reads the whole replica of shard, and passes its description to done. That is nil if the node has no
// data of the shard.
func (m *Manager) SurveyReplica(shard base.ShardID, done func(*replicamerge.Survey, error)) {
	r := m.host.FindReplica(shard)
	if state, exists := m.store.GetShardState(shard); r == nil || !exists || state.Applied.IsLogOnly {
		done(nil, nil)
		return
	}
	group := r.GetGroup()
	firstApplied := group.GetAppliedMeta().EntryID
	var damagedRanges engine.RangeSet
	var unreadable, readable, expiring recordloss.Loss
	var err error
	env.SubmitFallible(m.environment, env.QueueHistory, func() error {
		damagedRanges = m.store.RecheckDamagedRanges()
		if unreadable, err = m.store.FindUnreadableRecords(shard, damagedRanges); err == nil {
			readable, err = m.store.FindReadableRecords(shard, damagedRanges)
			expiring = m.store.FindExpiringKeys(shard, unreadable)
		}
		return nil
	}, func() {
		if err != nil || r.GetStatus().IsRemoved {
			done(nil, err)
			return
		}
		state, _ := m.store.GetShardState(shard)
		survey := m.store.MakeSurvey(shard, group.GetAppliedMeta())
		survey.Unreadable, survey.Entries = unreadable, slices.Clone(group.GetUnappliedEntries(group.GetLastID().Index))
		survey.Readable, survey.Expiring, survey.SharingShards = readable, expiring, m.listSharingShards(shard, damagedRanges)
		isApplyBlocked := r.GetDamage().BlocksApply() || r.GetStatus().IsCopying
		survey.IsStopped = isApplyBlocked && state.Applied.EntryID == firstApplied && survey.GetApplied() == firstApplied
		for _, keys := range damagedRanges {
			survey.DamagedRanges = recordloss.Merge(survey.DamagedRanges, m.store.ComputeRangeLoss(shard, keys))
		}
		done(survey, nil)
	}, m.stop)
}

// listSharingShards returns replicamerge.Survey.SharingShards. For each of them, requestCopies keeps a range that a salvage of shard must discard.
func (m *Manager) listSharingShards(shard base.ShardID, damagedRanges engine.RangeSet) (shards []base.ShardID) {
	ranges := slices.DeleteFunc(slices.Clone(damagedRanges), func(keys engine.KeyRange) bool { return !kv.IsShardInRange(shard, keys) })
	for _, other := range m.damagedShards {
		d := m.findDamage(other)
		if state, hasState := m.store.GetShardState(other); other == shard || d == nil || !hasState || state.Applied.IsLogOnly {
			continue
		}
		if slices.ContainsFunc(ranges, func(keys engine.KeyRange) bool { return len(m.store.ComputeRangeLoss(other, keys)) > 0 }) {
			if _, planID := d.findSalvagePlan(); planID.Index == 0 {
				shards = append(shards, other)
			}
		}
	}
	return shards
}

// ReadReplica calls read on a worker, with the current state of shard, and then done on the node's thread.
func (m *Manager) ReadReplica(shard base.ShardID, read func(*kv.Image) error, done func(error)) {
	r := m.host.FindReplica(shard)
	if r == nil {
		done(fmt.Errorf("%w: shard=%d", kv.ErrShardNotFound, shard))
		return
	}
	var image *kv.Image
	var err error
	// The apply queues pause while a range is discarded, during which no view may be opened.
	r.SubmitOrdered(func() error {
		image, err = m.store.OpenImage(shard)
		return nil
	}, func() {
		if err != nil {
			done(err)
			return
		}
		env.SubmitFallible(m.environment, env.QueueHistory, func() error {
			err = read(image)
			return image.Close()
		}, func() { done(err) }, m.stop)
	})
}
