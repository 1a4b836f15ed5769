package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func generateCommand(t *rapid.T) Command {
	data := rapid.SliceOfN(rapid.Byte(), 1, 200)
	command := Command{RequestID: data.Draw(t, "requestID")}
	for range rapid.IntRange(0, 3).Draw(t, "conditionCount") {
		command.Conditions = append(command.Conditions, Condition{Key: data.Draw(t, "key"), Version: base.Version(rapid.Uint64().Draw(t, "version"))})
	}
	for range rapid.IntRange(0, 3).Draw(t, "writeCount") {
		write := Write{Key: data.Draw(t, "key"), Delete: rapid.Bool().Draw(t, "delete")}
		if !write.Delete {
			write.Add = rapid.Make[*Addition]().Draw(t, "addition")
		}
		if !write.Delete && write.Add == nil {
			write.Value = data.Draw(t, "value")
		}
		if rapid.Bool().Draw(t, "hasExpiry") {
			write.Expiry = Expiry{rapid.Int64Range(1, MaxTTL.Milliseconds()).Draw(t, "ttl"), rapid.Int64Range(0, maxUnixMilli).Draw(t, "expiresAt")}
		}
		command.Writes = append(command.Writes, write)
	}
	return command
}

func TestCommandRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := generateCommand(t)
		encoded := AppendCommand(nil, &expected)
		require.Len(t, encoded, ComputeEncodedSize(&expected))
		var decoded Command
		require.NoError(t, DecodeCommand(encoded, &decoded))
		require.Equal(t, expected, decoded)
		require.Error(t, DecodeCommand(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "truncatedSize")], &decoded))
		require.Error(t, DecodeCommand(append(encoded, 0), &decoded))

		require.Equal(t, expected.HasExpiry(), NeedsStamp(encoded))
		expected.Stamp = Stamp{rapid.Int64Range(1, maxUnixMilli).Draw(t, "monotonic"), rapid.Int64Range(0, maxUnixMilli).Draw(t, "wallTime")}
		stamped := AddStamp(encoded, expected.Stamp)
		require.NoError(t, DecodeCommand(stamped, &decoded))
		require.Equal(t, expected, decoded)
		require.Equal(t, ComputeFingerprint(encoded), ComputeFingerprint(stamped))
		require.ErrorContains(t, ValidateRequest(&Request{Command: stamped}, 1, &decoded), "is not that of a client")
	})
}

func TestDecodeCommandRefusesExpiresAtWithoutTTL(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		invalid, expiry := generateCommand(t), Expiry{ExpiresAt: rapid.Int64Range(1, maxUnixMilli).Draw(t, "expiresAt")}
		invalid.Writes = append(invalid.Writes, Write{Key: []byte("a"), Expiry: expiry})
		require.Error(t, DecodeCommand(AppendCommand(nil, &invalid), &Command{}))
		invalid.Writes[len(invalid.Writes)-1].Expiry.TTL = 1
		require.NoError(t, DecodeCommand(AppendCommand(nil, &invalid), &Command{}))
	})
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(AppendUndo(nil, Undo{Target: 48}))
	f.Add(AppendUndo(nil, Undo{Target: 48, IsHeld: true}))
	f.Add(AppendPromotionMarker(nil, 1000))
	f.Add(AppendVersion5PromotionMarker(nil))
	f.Add(AppendJobCommand(nil, &JobCommand{Operation: JobBegin, Kind: JobRewind, Prefix: []byte("a")}))
	f.Add(AppendJobCommand(nil, new(JobWriter).MakeStage(AppendRewindPart(nil, &RewindPart{
		Writes: []RewindWrite{{Write{Key: []byte("a"), Expiry: Expiry{TTL: 9}}, 3}}, Requests: []RequestRecord{{RequestID: []byte("id")}},
		Rewinds: []Rewind{{End: 2, Bounds: [][]byte{[]byte("a")}}}, Superseded: []SupersededRange{SupersedeGeneration(1, nil)},
	}), true)))
	f.Add(AppendVersion4PromotionMarker(nil))
	f.Add(AppendRestoreStep(nil, 7, []RequestRecord{{RequestID: []byte("id"), IsImported: true}}))
	f.Add(AppendExpiration(nil, Stamp{1, 2}, []DueKey{{[]byte("b"), 3}, {[]byte("a"), 5}}))
	f.Add(AddStamp(AppendCommand(nil, &Command{Writes: []Write{{Key: []byte("a"), Expiry: Expiry{TTL: 9}}}}), Stamp{1, 2}))
	f.Add(AppendRestoration(nil, []RequestRecord{
		{RequestID: []byte("id"), Scope: Scope{{Presence: PresenceRemoved}, {Prefix: []byte("a")}}, Origins: []Origin{{2, 3}, {0, 400}}},
		{Rewind: &Rewind{Prefix: []byte("a"), First: 1, End: 2, KeptHashes: []uint64{3}}},
	}))
	f.Add(AppendLegacyReapplication(nil, &Reapplication{Legacy: &LegacyReapplication{TracksCommandConflicts: true}, ReapplicationRules: ReapplicationRules{Generation: 1}}))
	f.Add(AppendReapplication(nil, &Reapplication{Version: 3, ReapplicationRules: ReapplicationRules{Generation: 1, ComparedAt: 2}}))
	f.Add(AppendCommand(nil, &Command{RequestID: []byte("id"), Conditions: []Condition{{Key: []byte("a")}}, Writes: []Write{{Key: []byte("a")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Command
		if DecodeCommand(data, &first) == nil {
			encoded := AppendCommand(nil, &first)
			switch {
			case first.Job != nil:
				encoded = AppendJobCommand(nil, first.Job)
				if part, err := DecodeRewindPart(first.Job.Part); err == nil {
					decoded, err := DecodeRewindPart(AppendRewindPart(nil, part))
					require.NoError(t, err)
					require.Equal(t, part, decoded)
				}
			case first.PinnedRequestLimit != 0:
				encoded = AppendPromotionMarker(nil, first.PinnedRequestLimit)
			case first.StartsProgress:
				encoded = AppendVersion5PromotionMarker(nil)
			case first.TracksConditions:
				encoded = AppendVersion4PromotionMarker(nil)
			case first.IsPromotionMarker:
				encoded = AppendVersion3PromotionMarker(nil)
			case first.RestoreEpoch != 0:
				encoded = AppendRestoreStep(nil, first.RestoreEpoch, first.Imports)
			case first.IsRestoration:
				encoded = AppendRestoration(nil, first.Imports)
			case first.Imports != nil:
				encoded = AppendImport(nil, first.Imports)
			case data[0] == undoFormat:
				encoded = AppendUndo(nil, Undo{Target: first.UndoTo})
			case first.IsExpiration:
				encoded = AppendExpiration(nil, first.Stamp, first.DueKeys)
			case first.Reapplication != nil && first.Reapplication.Legacy != nil:
				encoded = AppendLegacyReapplication(nil, first.Reapplication)
			case first.Reapplication != nil:
				encoded = AppendReapplication(nil, first.Reapplication)
			}
			if first.Stamp.Monotonic != 0 && !first.IsExpiration {
				encoded = AddStamp(encoded, first.Stamp)
			}
			require.NoError(t, DecodeCommand(encoded, &second))
			require.Equal(t, first, second)
		}
	})
}

// The encoding omits the value of a delete, so only the sender can refuse it.
func TestValidateTransactionRefusesDeleteWithValue(t *testing.T) {
	_, err := ValidateTransaction(&Command{Writes: []Write{{Key: []byte("a"), Value: []byte("b"), Delete: true}}}, 1)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestValidateRequest(t *testing.T) {
	const shardCount = 20_000
	key, otherKey := []byte("{a}x"), []byte("{b}x")
	shard := topology.ComputeShard(key, shardCount)
	makeWrite := func(command Command) Request { return Request{Shard: shard, Command: AppendCommand(nil, &command)} }
	largest := Write{Key: append(key[:3:3], make([]byte, MaxKeySize-3)...), Value: make([]byte, MaxValueSize)}
	for name, test := range map[string]struct {
		request  Request
		expected error
	}{
		"largest write":            {makeWrite(Command{RequestID: make([]byte, MaxRequestIDSize), Writes: []Write{largest}}), nil},
		"no write":                 {makeWrite(Command{}), ErrInvalid},
		"empty key":                {makeWrite(Command{Writes: []Write{{}}}), ErrInvalid},
		"long key":                 {makeWrite(Command{Writes: []Write{{Key: append(bytes.Clone(largest.Key), 0)}}}), ErrLimitExceeded},
		"long value":               {makeWrite(Command{Writes: []Write{{Key: key, Value: make([]byte, MaxValueSize+1)}}}), ErrLimitExceeded},
		"long request ID":          {makeWrite(Command{RequestID: make([]byte, MaxRequestIDSize+1), Writes: []Write{{Key: key}}}), ErrLimitExceeded},
		"large request":            {makeWrite(Command{Writes: []Write{largest, largest, largest, largest}}), ErrLimitExceeded},
		"write in other shard":     {makeWrite(Command{Writes: []Write{{Key: key}, {Key: otherKey}}}), nil},
		"condition in other shard": {makeWrite(Command{Conditions: []Condition{{Key: otherKey}}, Writes: []Write{{Key: key}}}), nil},
		"misaddressed write":       {makeWrite(Command{Writes: []Write{{Key: otherKey}}}), ErrInvalid},
		"empty command":            {Request{Command: []byte{}}, ErrInvalid},
		"get":                      {Request{Shard: shard, Query: Query{Kind: QueryGet, Key: key}}, nil},
		"misaddressed get":         {Request{Shard: shard, Query: Query{Kind: QueryGet, Key: otherKey}}, ErrInvalid},
		"scan":                     {Request{Query: Query{Kind: QueryScan, Limit: MaxPageItemCount}}, nil},
		"scan without limit":       {Request{Query: Query{Kind: QueryScan}}, ErrInvalid},
		"unknown shard":            {Request{Shard: shardCount, Query: Query{Kind: QueryScan, Limit: 1}}, ErrInvalid},
		"unknown query":            {Request{}, ErrInvalid},
	} {
		require.ErrorIs(t, ValidateRequest(&test.request, shardCount, &Command{}), test.expected, name)
	}
}

func TestImportRoundTripsAndIsRefusedFromClients(t *testing.T) {
	expected := []RequestRecord{
		{RequestID: []byte("a"), Fingerprint: 1 << 63, Result: Result{Status: StatusApplied, Version: 7}},
		{RequestID: []byte("b"), Fingerprint: 2, Result: Result{Status: StatusConditionFailed, FailedCondition: 3}},
	}
	encoded := AppendImport(nil, expected)
	var decoded Command
	require.NoError(t, DecodeCommand(encoded, &decoded))
	require.Equal(t, Command{Imports: expected}, decoded)
	for size := range encoded {
		require.Error(t, DecodeCommand(encoded[:size], &decoded))
	}
	require.Error(t, DecodeCommand(AppendImport(nil, []RequestRecord{{}}), &decoded))
	require.ErrorIs(t, ValidateRequest(&Request{Command: encoded}, 1, &decoded), ErrInvalid)
}

func TestServerDetectsDifferentTagsInOneShard(t *testing.T) {
	for keys, isSingleTag := range map[[2]string]bool{
		{"x{a}", "{a}y"}: true, {"a", "a"}: true, {"a", "{a}b"}: true,
		{"{a}", "{b}"}: false, {"a", "b"}: false, {"{}a", "{}b"}: false, {"{a}", "{b}{a}"}: false,
	} {
		first, second := []byte(keys[0]), []byte(keys[1])
		for _, update := range []Command{
			{Writes: []Write{{Key: first}, {Key: second}}}, {Writes: []Write{{Key: first}}, Conditions: []Condition{{Key: second}}},
		} {
			request := Request{Command: AppendCommand(nil, &update)}
			require.NoError(t, ValidateRequest(&request, 1, &Command{}))
			require.Equal(t, isSingleTag, !request.IsMultiTag, keys)
		}
	}
}
