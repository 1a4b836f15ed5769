package kv

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// modelExpiry is the zero value for a permanent key.
type modelExpiry struct {
	// earliest is the true time before which the key must exist. latest is the counted time at which it must be due.
	earliest, latest, expiresAt int64
}

// expiryMachine drives shard 0 of a store through leaders whose clocks have arbitrary offsets.
type expiryMachine struct {
	store *Store
	last  raft.Entry
	// trueTime is in milliseconds, and countedTime omits the part of it between two terms.
	trueTime, countedTime, monotonicOffset int64
	keys, keysAtEpochStart                 map[string]modelExpiry
	// listed may be outdated by later writes.
	listed []command.DueKey
}

func (m *expiryMachine) applyEntry(t *rapid.T, data []byte) {
	m.last.Index, m.last.Data = m.last.Index+1, data
	batch := m.store.NewBatch()
	require.NoError(t, batch.Apply(0, []raft.Entry{m.last}, nil))
	require.NoError(t, batch.Commit())
}

func (m *expiryMachine) drawStamp(t *rapid.T) command.Stamp {
	elapsed := rapid.Int64Range(0, 300).Draw(t, "elapsed")
	if m.trueTime += elapsed; m.monotonicOffset == 0 || rapid.IntRange(0, 4).Draw(t, "newTerm") == 0 {
		m.last.Term, m.monotonicOffset = m.last.Term+1, rapid.Int64Range(1, 1e6).Draw(t, "monotonicOffset")
	} else {
		m.countedTime += elapsed
	}
	return command.Stamp{Monotonic: m.trueTime + m.monotonicOffset, WallTime: rapid.Int64Range(0, 1e12).Draw(t, "wallTime")}
}

func (m *expiryMachine) WriteKeys(t *rapid.T) {
	stamp, update := m.drawStamp(t), command.Command{}
	for range rapid.IntRange(1, 3).Draw(t, "writeCount") {
		key, ttl := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "key"), max(0, rapid.Int64Range(-400, 900).Draw(t, "ttl"))
		write, expected := command.Write{Key: []byte(key), Expiry: command.Expiry{TTL: ttl}}, modelExpiry{}
		if rapid.Bool().Draw(t, "isAddition") {
			write.Add, expected = &command.Addition{Max: 1}, m.keys[key]
		} else {
			write.Value = []byte("1")
		}
		if ttl > 0 {
			expected = modelExpiry{m.trueTime + ttl, m.countedTime + ttl + 1, stamp.WallTime + ttl}
		}
		update.Writes, m.keys[key] = append(update.Writes, write), expected
	}
	m.applyEntry(t, command.AddStamp(command.AppendCommand(nil, &update), stamp))
}

// ListKeys includes keys that are not due, which a replica must not remove.
func (m *expiryMachine) ListKeys(t *rapid.T) {
	var err error
	m.listed, _, err = m.store.ListDueKeys(0, noDeadline-1, command.MaxOperationCount)
	require.NoError(t, err)
}

func (m *expiryMachine) ExpireKeys(t *rapid.T) {
	isCurrent := rapid.Bool().Draw(t, "isCurrent")
	if isCurrent {
		m.ListKeys(t)
	}
	m.applyEntry(t, command.AppendExpiration(nil, m.drawStamp(t), m.listed))
	stored := m.readExpiries(t)
	for key, expected := range m.keys {
		if _, exists := stored[key]; !exists {
			require.NotZero(t, expected.earliest, "key=%s is permanent", key)
			require.GreaterOrEqual(t, m.trueTime, expected.earliest, "key=%s has expired early", key)
			delete(m.keys, key)
		} else if isCurrent && expected.latest != 0 {
			require.Less(t, m.countedTime, expected.latest, "key=%s has not expired", key)
		}
	}
}

func (m *expiryMachine) StartEpoch(*rapid.T) {
	m.last.Epoch, m.keysAtEpochStart = m.last.Epoch+1, maps.Clone(m.keys)
}

func (m *expiryMachine) UndoEpoch(t *rapid.T) {
	overlay, err := m.store.OpenOverlay()
	require.NoError(t, err)
	removal, err := overlay.OpenRemoval(0, nil, m.last.Epoch, base.ComputeVersion(m.last.Term, m.last.Index))
	require.NoError(t, err)
	page, err := removal.ReadPage(1 << 20)
	require.NoError(t, err)
	for _, piece := range page.Pieces {
		decoded, err := command.DecodeReapplication(command.AppendReapplication(nil, &piece))
		require.NoError(t, err)
		for _, write := range decoded.Writes {
			m.requireExpiry(t, string(write.Key), write.Expiry)
		}
	}
	m.applyEntry(t, command.AppendUndo(nil, command.Undo{Target: m.last.Epoch}))
	m.keys = m.keysAtEpochStart
	m.StartEpoch(t)
}

func (m *expiryMachine) InstallImage(t *rapid.T) {
	image, err := m.store.OpenImage(0)
	require.NoError(t, err)
	defer image.Close()
	m.store = buildStore(t, newTestEngine(), Options{}, 0, nil)
	installer, err := m.store.BeginInstall(0)
	require.NoError(t, err)
	for _, chunk := range readChunks(t, image, 50) {
		require.NoError(t, installer.WriteChunk(chunk))
	}
	m.ListKeys(t)
	require.NoError(t, installer.Commit(image.GetMeta()))
}

func (m *expiryMachine) DiscardIndex(t *rapid.T) {
	require.NoError(t, m.store.DiscardRange(recordloss.MakePrefixRange([]byte{byte(schema.KindExpiry)})))
	require.NoError(t, m.store.DiscardAuxiliaryDamage(0, AuxiliaryDamage{}))
	m.StartEpoch(t)
}

func (m *expiryMachine) RestartStore(t *rapid.T) {
	var err error
	m.store, err = Open(m.store.engine, Options{})
	require.NoError(t, err)
}

func (m *expiryMachine) readExpiries(t *rapid.T) map[string]command.Expiry {
	page, err := m.store.Query(0, &command.Query{Kind: command.QueryScan})
	require.NoError(t, err)
	expiries := map[string]command.Expiry{}
	for _, item := range page.Items {
		expiries[string(item.Key)] = item.Expiry
	}
	return expiries
}

// requireExpiry also checks that a copy of the key would not expire early.
func (m *expiryMachine) requireExpiry(t *rapid.T, key string, actual command.Expiry) {
	require.Equal(t, m.keys[key].expiresAt, actual.ExpiresAt, key)
	require.GreaterOrEqual(t, m.trueTime+actual.TTL, m.keys[key].earliest, key)
}

func (m *expiryMachine) Check(t *rapid.T) {
	stored := m.readExpiries(t)
	require.Equal(t, slices.Sorted(maps.Keys(m.keys)), slices.Sorted(maps.Keys(stored)))
	for key, expiry := range stored {
		m.requireExpiry(t, key, expiry)
	}
}

func TestExpiryMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &expiryMachine{store: buildStore(t, newTestEngine(), Options{}, 0, nil), last: raft.Entry{Term: 1}, keys: map[string]modelExpiry{}}
		m.StartEpoch(t)
		t.Repeat(rapid.StateMachineActions(m))
	})
}

func TestRenewedKeyHasOneExpiryRecord(t *testing.T) {
	put := command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("a"), Expiry: command.Expiry{TTL: 1000}}}})
	var log []raft.Entry
	for index := range int64(100) {
		log = append(log, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Epoch: 1, Data: command.AddStamp(put, command.Stamp{Monotonic: index + 1})})
	}
	keys := listKeys(t, buildStore(t, newTestEngine(), Options{}, 0, log).engine)
	require.Len(t, slices.DeleteFunc(keys, func(key string) bool { return schema.Kind(key[0]) != schema.KindExpiry }), 1)
}
