package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// drawPlainCommand returns a command that succeeds, and updates versions. It writes two or more distinct keys.
func drawPlainCommand(random *rand.Rand, versions map[string]base.Version, entryVersion base.Version) (c command.Command) {
	const keyCount = 2 * maxSearchedKeyCount
	makeKey := func(number int) []byte { return fmt.Append(nil, "key", number) }
	if random.IntN(4) > 0 {
		c.RequestID = fmt.Append(nil, "request", entryVersion)
	}
	for range random.IntN(2) * random.IntN(keyCount>>random.IntN(6)) {
		key := makeKey(random.IntN(keyCount))
		c.Conditions = append(c.Conditions, command.Condition{Key: key, Version: versions[string(key)]})
	}
	for _, number := range random.Perm(keyCount)[:2+random.IntN((keyCount-2)>>random.IntN(6))] {
		write := command.Write{Key: makeKey(number), Delete: random.IntN(4) == 0}
		if versions[string(write.Key)] = 0; !write.Delete {
			versions[string(write.Key)] = entryVersion
			write.Value = bytes.Repeat([]byte{byte(entryVersion)}, [...]int{0, 1, maxRecordedValueSize, maxRecordedValueSize + 1, 300}[random.IntN(5)])
			write.Expiry.TTL = int64(random.IntN(8)/7) * (1e6 + random.Int64N(1e6))
		}
		c.Writes = append(c.Writes, write)
	}
	return c
}

func makeCommandEntry(c *command.Command, index base.LogIndex) raft.Entry {
	data := command.AppendCommand(nil, c)
	if command.NeedsStamp(data) {
		data = command.AddStamp(data, command.Stamp{Monotonic: 1000, WallTime: 1e12})
	}
	return raft.Entry{Index: index, Term: 1, Epoch: base.Epoch(1 + index/8), Data: data}
}

// listHistoryPieces returns the export of entries, and the total size of their changes of each kind.
func listHistoryPieces(t *testing.T, entries []raft.Entry) (pieces []*command.Reapplication, sizesByKind map[changeKind]int) {
	image, err := buildVersionedStore(t, version.Latest, entries).OpenImage(0)
	require.NoError(t, err)
	defer image.Close()
	for piece, err := range image.IterateTransactionsAfter(raft.ImageMeta{Epoch: 1}) {
		require.NoError(t, err)
		pieces = append(pieces, piece)
	}
	changes, sizesByKind := makeChangeScanner(image.view, &image.record, 1), map[changeKind]int{}
	for changes.includesConditions = true; ; {
		next, found, err := changes.readNext()
		require.NoError(t, err)
		if !found {
			return pieces, sizesByKind
		}
		sizesByKind[next.kind] += len(next.key)
	}
}

// In the second log each command also puts one key twice, and so has a changeTransaction.
func TestPlainCommandHasExportOfRecordedTransaction(t *testing.T) {
	repeated := command.Write{Key: []byte("repeated"), Value: []byte("value")}
	for seed := range uint64(30) {
		random, versions := rand.New(rand.NewPCG(seed, 0)), map[string]base.Version{}
		var plainLog, recordedLog []raft.Entry
		for index := base.LogIndex(1); index <= 30; index++ {
			c := drawPlainCommand(random, versions, base.ComputeVersion(1, index))
			plainLog = append(plainLog, makeCommandEntry(&c, index))
			c.Writes = append(c.Writes, repeated, repeated)
			recordedLog = append(recordedLog, makeCommandEntry(&c, index))
		}
		actual, plainSizes := listHistoryPieces(t, plainLog)
		expected, recordedSizes := listHistoryPieces(t, recordedLog)
		require.Zero(t, plainSizes[changeTransaction]+recordedSizes[changePlainCommand])
		expected = slices.DeleteFunc(expected, func(piece *command.Reapplication) bool {
			return len(piece.Writes) > 0 && bytes.Equal(piece.Writes[0].Key, repeated.Key)
		})
		require.Len(t, actual, len(expected), "seed=%d", seed)
		for index, piece := range expected {
			if len(piece.Requests) > 0 {
				piece.Requests[0].Fingerprint = command.ComputeFingerprint(plainLog[piece.Version-base.ComputeVersion(1, 1)].Data)
			}
			require.Equal(t, command.AppendReapplication(nil, piece), command.AppendReapplication(nil, actual[index]), "seed=%d piece=%+v", seed, piece)
		}
	}
}

func TestRecordOfPlainCommandRepeatsNoKey(t *testing.T) {
	c := command.Command{RequestID: make([]byte, 16)}
	for index := range 3 {
		c.Writes = append(c.Writes, command.Write{Key: bytes.Repeat([]byte{byte(index)}, 100), Value: make([]byte, 256)})
	}
	c.Conditions = []command.Condition{{Key: c.Writes[2].Key}}
	_, sizesByKind := listHistoryPieces(t, []raft.Entry{makeCommandEntry(&c, 1)})
	require.Zero(t, sizesByKind[changeTransaction])
	require.InDelta(t, 35, sizesByKind[changePlainCommand], 5)
}
