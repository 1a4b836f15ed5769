package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/delta"
)

// exchangeDeltas requires that every chunk of source is rebuilt exactly. It returns the bytes of both directions.
func exchangeDeltas(t *testing.T, source, basis *Image) (exchangedSize int) {
	var cursor []byte
	for isLast := false; !isLast; {
		var rebuilder delta.Rebuilder
		var rebuilt []byte
		for stepCount := 0; rebuilt == nil; stepCount++ {
			require.Less(t, stepCount, 30)
			encoded := delta.AppendRequest(nil, rebuilder.GetRequest())
			reader := codec.MakeReader(encoded)
			answer, next, _, err := source.ReadDelta(cursor, delta.ReadRequest(&reader))
			require.NoError(t, errors.Join(err, reader.Finish()))
			exchangedSize += len(encoded) + len(answer)
			rebuilt, err = rebuilder.AddAnswer(answer, next, MakeDeltaBasis(basis))
			require.NoError(t, err)
		}
		expected, next, done, err := source.ReadChunk(cursor, delta.ChunkSize)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, rebuilt), "the chunk at cursor=%q differs", cursor)
		cursor, isLast = next, done
	}
	return exchangedSize
}

// appendAfterRecovery returns log, a forced configuration, and then entries, whose epochs are relative.
func appendAfterRecovery(log, entries []raft.Entry) []raft.Entry {
	last := log[len(log)-1]
	forced := raft.Entry{Kind: raft.EntryConfig, Data: raft.AppendConfig(nil, &raft.Config{
		Members: []raft.Member{{ID: base.MakeReplicaID(base.MakeStoreID(1, 1), 1), Voter: true}}, NextSerial: 2,
	})}
	result := slices.Clone(log)
	for _, entry := range append([]raft.Entry{forced}, entries...) {
		entry.Index, entry.Epoch = base.LogIndex(len(result)+1), last.Epoch+entry.Epoch
		entry.Term += base.MakeRecoveryTerm(last.Term.GetRecoveryNumber() + base.RecoveriesPerGeneration)
		result = append(result, entry)
	}
	return result
}

// The basis is behind the fork, diverges after it, has missed a promotion, is unrelated, or is absent.
func TestDeltaRebuildsEveryChunk(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		oldLog := generateLog(random, 120)
		newLog := oldLog[:1+random.IntN(len(oldLog))]
		for range 1 + random.IntN(2) {
			newLog = appendAfterRecovery(newLog, generateLog(random, random.IntN(12)))
		}
		source := openTestImage(t, 1, newLog)
		exchangeDeltas(t, source, openTestImage(t, 1, oldLog[:random.IntN(len(oldLog))]))
		exchangeDeltas(t, source, openTestImage(t, 1, generateLog(random, 50)))
		exchangeDeltas(t, source, nil)
	}
}

const (
	paymentKeySize   = 34
	paymentValueSize = 700
)

// makePaymentWrites returns one entry for each key number, with about 10 entries in each epoch.
func makePaymentWrites(previous raft.Entry, name string, isDelete bool, keyNumbers []int) (log []raft.Entry) {
	for index, number := range keyNumbers {
		write := command.Write{Key: fmt.Appendf(nil, "%0*d", paymentKeySize, number), Delete: isDelete}
		if !isDelete {
			write.Value = make([]byte, paymentValueSize)
		}
		update := command.Command{RequestID: fmt.Appendf(nil, "%8.8s%08d", name, index), Writes: []command.Write{write}}
		log = append(log, raft.Entry{
			Index: previous.Index + base.LogIndex(index+1), Term: 1, Kind: raft.EntryNormal,
			Epoch: previous.Epoch + base.Epoch(1+index/10), Data: command.AppendCommand(nil, &update),
		})
	}
	return log
}

// One record in 20 changes, at random positions. The sizes are before compression.
func TestDeltaSizeFollowsChanges(t *testing.T) {
	const recordCount, changeCount = 6000, 300
	numbers := rand.New(rand.NewPCG(1, 1)).Perm(recordCount + changeCount)
	shared := makePaymentWrites(raft.Entry{}, "shared", false, numbers[:recordCount])
	existing, added := numbers[:changeCount], numbers[recordCount:]
	for _, test := range []struct {
		name              string
		dropped, promoted []int
		isDelete          bool
		maxRatio          float64
	}{
		{name: "no change", maxRatio: 0.02},
		{name: "inserts", promoted: added, maxRatio: 1.2},
		{name: "updates", promoted: existing, maxRatio: 1.3},
		{name: "deletes", promoted: existing, isDelete: true, maxRatio: 0.3},
		{name: "dropped inserts", dropped: added, maxRatio: 0.05},
		{name: "dropped updates", dropped: existing, maxRatio: 1.2},
		{name: "dropped deletes", dropped: existing, isDelete: true, maxRatio: 1.2},
	} {
		dropped := makePaymentWrites(shared[len(shared)-1], "dropped", test.isDelete, test.dropped)
		promoted := makePaymentWrites(raft.Entry{}, "promoted", test.isDelete, test.promoted)
		source := openTestImage(t, 1, appendAfterRecovery(shared, promoted))
		size := exchangeDeltas(t, source, openTestImage(t, 1, slices.Concat(shared, dropped)))
		ratio := float64(size) / (changeCount * (paymentKeySize + paymentValueSize))
		t.Logf("%s: ratio=%.3f", test.name, ratio)
		require.LessOrEqual(t, ratio, test.maxRatio, test.name)
	}
}

func FuzzDeltaExchange(f *testing.F) {
	shared := makePaymentWrites(raft.Entry{}, "shared", false, []int{1, 2, 3})
	source := openTestImage(f, 1, appendAfterRecovery(shared, makePaymentWrites(raft.Entry{}, "new", false, []int{1})))
	basis := openTestImage(f, 1, shared[:2])
	summary, _, _, err := source.ReadDelta(nil, &delta.Request{})
	require.NoError(f, err)
	f.Add(summary, []byte{1, 0, 9, 0})
	f.Fuzz(func(t *testing.T, firstAnswer, request []byte) {
		reader := codec.MakeReader(request)
		secondAnswer, _, _, err := source.ReadDelta(nil, delta.ReadRequest(&reader))
		require.NoError(t, err)
		var rebuilder delta.Rebuilder
		for _, answer := range [][]byte{firstAnswer, secondAnswer} {
			if _, err := rebuilder.AddAnswer(answer, nil, MakeDeltaBasis(basis)); err != nil {
				require.ErrorIs(t, err, codec.ErrMalformed)
			}
		}
	})
}
