package stream

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

func TestRequestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 1, 100)
		expected := command.Request{
			Tag: rapid.Uint64().Draw(t, "tag"), Shard: base.ShardID(rapid.Uint32().Draw(t, "shard")),
			Timeout: time.Duration(rapid.Uint32().Draw(t, "timeout")) * time.Millisecond,
		}
		expected.AllowsDeferral = expected.Tag&deferralTagBit != 0
		if rapid.Bool().Draw(t, "isWrite") {
			expected.Command, expected.RequireBothSites = data.Draw(t, "command"), rapid.Bool().Draw(t, "requireBothSites")
			expected.Claim = decodeTagClaim(expected.Tag)
			if rapid.Bool().Draw(t, "hasToken") {
				expected.Claim.Token = recoverytoken.Token(rapid.Uint64Max(uint64(recoverytoken.Max)).Draw(t, "token"))
				expected.Claim.IsCondition = rapid.Bool().Draw(t, "isCondition")
			}
		} else {
			expected.Query = command.Query{Kind: command.QueryScan, Key: data.Draw(t, "key"), After: data.Draw(t, "after"), Limit: rapid.IntRange(0, 5000).Draw(t, "limit")}
			if rapid.Bool().Draw(t, "hasScope") {
				shards := rapid.SliceOfN(rapid.Make[base.ShardID](), 1, 9).Draw(t, "shards")
				expected.Query.Scope = &command.ScanScope{First: data.Draw(t, "first"), Last: data.Draw(t, "last"), Shards: shards}
				expected.Query.Scope.MaxSize = rapid.IntRange(0, command.MaxNodePageSize).Draw(t, "maxSize")
				expected.Query.Scope.AllowsPlaceholders = rapid.Bool().Draw(t, "allowsPlaceholders")
			}
		}
		frame := appendRequest([]byte("earlier"), &expected)[len("earlier"):]
		require.Equal(t, len(frame)-headerSize, decodeHeader(frame).payloadSize)
		decoded, err := decodeRequest(decodeHeader(frame), frame[headerSize:])
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	})
}

func TestResponseRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Steps, and the origin of a stored result, stay in the node.
		expected := rapid.MakeCustom[command.Response](rapid.MakeConfig{Fields: map[reflect.Type]map[string]*rapid.Generator[any]{
			reflect.TypeFor[command.Result](): {
				"Steps": rapid.Just[any](nil), "IsImported": rapid.Just[any](false), "CommitEpoch": rapid.Just[any](base.Epoch(0)),
			},
		}}).Draw(t, "response")
		expected.Result.Parts = command.MakeParts(rapid.SliceOfN(rapid.Make[command.Part](), 0, 3).Draw(t, "parts")...)
		if expected.Deferral != nil {
			expected.BothSites, expected.Deferral.Epoch = false, expected.Deferral.Epoch%base.MaxEpoch
		}
		isExpired := expected.Code == command.CodeSnapshotExpired
		expected.IsEarlyExpiry, expected.Page.HasMore = expected.IsEarlyExpiry && isExpired, expected.Page.HasMore && !isExpired
		expected.MaxWriteStall, expected.RecoveryToken, expected.StateSignature = 0, 0, 0 // Each has a frame of its own.
		expected.Result.FailedCondition = rapid.IntRange(0, command.MaxOperationCount).Draw(t, "failedCondition")
		expected.Result.Counters = command.MakeCounters(rapid.SliceOfN(rapid.Int64(), 0, 5).Draw(t, "counters")...)
		if len(expected.Page.Items) == 0 {
			expected.Page.Items = nil
		}
		if len(expected.Page.RefusedShards) == 0 {
			expected.Page.RefusedShards = nil
		}
		if expected.Page.Items == nil && expected.Page.RefusedShards == nil && expected.Result.Counters == "" && expected.Result.Parts == "" {
			require.LessOrEqual(t, len(appendResponse(nil, 0, &expected))-headerSize, maxPlainResponseSize)
		}
		items := expected.Page.Items
		for index := range items {
			items[index].Expiry = command.Expiry{TTL: rapid.Int64Range(0, 1<<41).Draw(t, "ttl")}
			if items[index].Expiry.IsSet() {
				items[index].Expiry.ExpiresAt = rapid.Int64Range(0, 1<<47).Draw(t, "expiresAt")
			}
		}
		var decoded command.Response
		expected.MayBeRevived = expected.MayBeRevived && !expected.BothSites && expected.Deferral == nil
		if expected.ClaimRefusal.Age <= 0 || expected.MayBeRevived || expected.BothSites || expected.Deferral != nil {
			expected.ClaimRefusal = recoverytoken.Refusal{}
		}
		require.NoError(t, decodeResponse(appendResponse(nil, optionTagBits, &expected)[headerSize:], &decoded))
		require.Equal(t, expected, decoded)
	})
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(appendRequest(nil, &command.Request{Command: []byte("command")}))
	f.Add(appendRequest(nil, &command.Request{Query: command.Query{Kind: command.QueryGet, Key: []byte("key")}}))
	f.Add(appendResponse(nil, 1, &command.Response{Page: command.Page{Items: []command.Item{{Value: []byte("value")}}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if len(frame) < headerSize {
			return
		}
		if first, err := decodeRequest(decodeHeader(frame), frame[headerSize:]); err == nil {
			encoded := appendRequest(nil, &first)
			second, err := decodeRequest(decodeHeader(encoded), encoded[headerSize:])
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
		var first, second command.Response
		if decodeResponse(frame[headerSize:], &first) == nil {
			require.NoError(t, decodeResponse(appendResponse(nil, 0, &first)[headerSize:], &second))
			require.Equal(t, first, second)
		}
	})
}
