package kv

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func TestRangeLossNamesOnlyRecordsOfItsKeyspace(t *testing.T) {
	record := shardRecord{ShardState: ShardState{Shard: 7}}
	makeKey := func(key string) []byte {
		return append(schema.AppendKeyspacePrefix(nil, schema.KindData, 7, 0), key...)
	}
	for _, test := range []struct {
		start, end []byte
		expected   []string
	}{
		{makeKey("a\n"), makeKey("a\n\x00"), []string{`key "a\n"`}},
		{makeKey("a"), makeKey("c"), []string{`every key from "a" and below "c"`}},
		{[]byte("a"), makeKey("c"), []string{`every key from "" and below "c"`}},
		{makeKey("a"), []byte("s"), []string{`every key from "a" on`, "any request ID"}},
		{schema.AppendKeyspacePrefix(nil, schema.KindData, 7, 1), []byte("e"), []string{}},
	} {
		loss := recordloss.ComputeRangeLoss(record.Shard, 0, engine.KeyRange{Start: test.start, End: test.end})
		require.Equal(t, test.expected, loss.DescribeRanges())
	}
}

func FuzzDecodeSalvagePlan(f *testing.F) {
	f.Add((&replicamerge.Plan{Replica: 5, Loss: recordloss.Loss{recordloss.MakeSingleKeyRange([]byte("dkey")), recordloss.MakeSingleKeyRange([]byte("r"))}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		plan, err := replicamerge.DecodePlan(data)
		if err != nil {
			return
		}
		decoded, err := replicamerge.DecodePlan(plan.Encode())
		require.NoError(t, err)
		require.Equal(t, plan.Loss.DescribeRanges(), decoded.Loss.DescribeRanges())
	})
}

func FuzzDecodeSalvageMessages(f *testing.F) {
	records := []recordloss.Record{{Key: []byte("dkey"), Value: []byte("value")}}
	f.Add((&replicamerge.Excerpt{Records: records}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, surveyErr := DecodeSurvey(data)
		_, excerptErr := replicamerge.DecodeExcerpt(data)
		_, patchErr := DecodeSalvagePatch(data)
		for _, err := range []error{surveyErr, excerptErr, patchErr} {
			require.True(t, err == nil || errors.Is(err, codec.ErrMalformed), "%v", err)
		}
	})
}
