package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestPastEpochsSurviveEachEncoding(t *testing.T) {
	record := RequestRecord{RequestID: []byte("id"), Result: Result{Status: StatusApplied, Version: 7}, PastEpochs: UnknownPastEpochs.AddEpoch(2, 1<<40).AddEpoch(3, 0)}
	decoded, err := DecodeReapplication(AppendReapplication(nil, &Reapplication{Requests: []RequestRecord{record}, ReceiptEpochs: record.PastEpochs}))
	require.NoError(t, err)
	require.Equal(t, []RequestRecord{record}, decoded.Requests)
	require.Equal(t, record.PastEpochs, decoded.ReceiptEpochs)

	parsed, err := ParsePastEpochs("0:0,2:1099511627776,3:0")
	require.NoError(t, err)
	require.Equal(t, record.PastEpochs, parsed)

	annotated := RequestRecord{IsImported: true, PastEpochs: record.PastEpochs, ReappliedVersion: 9}
	var stored RequestRecord
	require.NoError(t, stored.DecodeAnnotation(annotated.EncodeAnnotation()))
	require.Equal(t, annotated, stored)
}

func TestParsePastEpochsRefusesInvalidText(t *testing.T) {
	for _, text := range []string{"1", "1:", ":1", "1:2,", "2:1,1:1", "1:1,1:2", "1:-1", "4294967296:1", "1:1152921504606846976", " 1:1"} {
		_, err := ParsePastEpochs(text)
		require.Error(t, err, text)
	}
}

func TestDroppedRevertComparesEpochsOfItsGeneration(t *testing.T) {
	var none PastEpochs
	rewind := &Rewind{Generation: 2, First: 20, End: 25, EndVersion: 500, IsFinished: true}
	rewinds := CollectRewinds([]RequestRecord{{Rewind: rewind, Epoch: 31, PastEpochs: none.AddEpoch(2, 26)}})
	for name, test := range map[string]struct {
		epoch        base.Epoch
		pastEpochs   PastEpochs
		entryVersion base.Version
		expected     Presence
	}{
		"retained":                       {20, none, 0, PresenceRemoved},
		"retained after its return":      {24, none.AddEpoch(1, 10), 200, PresenceRemoved},
		"new":                            {30, none, 0, PresenceKept},
		"reapplied":                      {30, none.AddEpoch(1, 10).AddEpoch(2, 24), 499, PresenceRemoved},
		"reapplied from a later epoch":   {30, none.AddEpoch(2, 25), 499, PresenceKept},
		"reapplied after the revert":     {31, none.AddEpoch(2, 24), 500, PresenceKept},
		"from an earlier export":         {30, none.AddEpoch(1, 22), 499, PresenceKept},
		"without an epoch":               {30, none.AddEpoch(2, 0), 499, PresenceUnknown},
		"without its earlier executions": {40, UnknownPastEpochs.AddEpoch(3, 30), 499, PresenceUnknown},
	} {
		record := RequestRecord{Result: Result{Version: 100}, Epoch: test.epoch, PastEpochs: test.pastEpochs, ReappliedVersion: test.entryVersion}
		require.Equal(t, test.expected, rewinds.ComputePresence(&record, []byte("key")), name)
	}
}
