package kv

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

func TestKnownIssueSalvageDropsReappliedPosition(t *testing.T) {
	rules := command.ReapplicationRules{IsUnconditional: true, HasVersion4: true}
	put, deletion := command.AppendReapplication(nil, makeReapplication(1, "put", rules)), makeReapplication(2, "delete", rules)
	deletion.Writes[0].Delete = true
	log := []raft.Entry{
		{Index: 1, Data: command.AppendPromotionMarker(nil)},
		{Index: 2, Data: put},
		{Index: 3, Data: command.AppendReapplication(nil, deletion)},
		{Index: 4, Kind: raft.EntrySalvage, Data: new(SalvagePlan).Encode()},
	}
	for index := range log {
		log[index].Term = base.MakeRecoveryTerm(base.RecoveriesPerGeneration) + 1
	}
	shard, device := newPromotedShard(t), enginetest.NewOpenDisk(ListEngineKinds())
	shard.store = buildStore(t, device.GetEngine(), Options{}, 0, log[:3])
	shard.store.RaiseVersion(version.V4)
	repeatPut := func() []command.Item {
		shard.applyCommand(put)
		view, err := shard.store.OpenView(0)
		require.NoError(t, err)
		defer view.Close()
		page, err := view.Query(&command.Query{Kind: command.QueryGet, Key: deletion.Writes[0].Key})
		require.NoError(t, err)
		return page.Items
	}
	damaged := makePrefixRange(appendPeriodPrefix(nil, 0, 0, reapplicationPeriod))
	device.DamageRange(damaged)
	source := surveyStore(t, shard.store, log)
	patch, err := MergeReplicas(source, []*SalvageSource{source}, log[3].Index)
	require.NoError(t, err)
	require.NoError(t, shard.store.DiscardRange(damaged))
	require.NoError(t, shard.store.SalvageShard(0, patch))
	items := repeatPut()

	shard.store = buildStore(t, newTestEngine(), Options{}, 0, log[:3])
	require.Empty(t, repeatPut(), "the put applies twice without a salvage")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, items) })
}
