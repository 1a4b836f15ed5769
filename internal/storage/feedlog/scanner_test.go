package feedlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A reapplied delta commits in To.Epoch, while a part of the window has an intent on the key. The log has the delta before
// the part, so the counter of the part includes it, and the reader needs the delta to subtract it.
func TestSumExcludesReappliedDeltaAfterWindow(t *testing.T) {
	window := feed.Window{From: base.Snapshot{Epoch: 1}, To: base.Snapshot{Epoch: 2}}
	database := engine.NewOverlayEngine(nil, []engine.Kind{{Prefix: byte(schema.KindFeed)}})
	key, batch := []byte("counter"), database.NewWriteBatch()
	var bounds Bounds
	bounds.StartRecording(0)
	recordDelta := func(header feed.Header, amount, counter int64) {
		var recorder Recorder
		recorder.BeginEntry(Entry{Index: header.Index, OldestIntentEpoch: window.From.Epoch, Bounds: &bounds, Writes: batch})
		recorder.OpenRecord(header, window.To.Epoch)
		recorder.AddWrite(feed.Write{Operation: feed.OperationDelta, Key: key, Amount: amount}, counter, engine.Origin{})
		recorder.EndEntry()
	}
	recordDelta(feed.Header{Kind: feed.KindReapplied, Index: 1, CommitEpoch: window.To.Epoch}, 100, 100)
	recordDelta(feed.Header{Index: 2, CommitEpoch: window.From.Epoch, Attempt: transaction.AttemptID{Term: 1}, PartCount: 2}, 5, 105)
	require.NoError(t, batch.Commit())

	var scanner Scanner
	scanner.BeginPage(&feed.ReadRequest{Window: window}, 1<<10, 0)
	page, err := scanner.ReadShard(database, Keyspace{}, bounds, feed.Position{})
	require.NoError(t, err)
	var reader feed.ShardReader
	require.NoError(t, reader.AddPage(window, &page, 0))
	require.True(t, reader.IsComplete)
	require.Len(t, reader.Records, 1)
	require.Equal(t, []feed.Write{{Key: key, Value: []byte("5")}}, reader.ListSums())
}
