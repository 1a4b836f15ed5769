package base

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskHistoryContradicts(t *testing.T) {
	history := DiskHistory{}.Begin(7, 0).Begin(8, 10)
	for witness, expected := range map[Witness]bool{
		{}:                             false,
		{Incarnation: 7, Sequence: 10}: false,
		{Incarnation: 7, Sequence: 11}: true, // The second run started from a copy, and has written past that sequence.
		{Incarnation: 8, Sequence: 20}: false,
		{Incarnation: 8, Sequence: 21}: true,
		{Incarnation: 9, Sequence: 5}:  true,
	} {
		require.Equal(t, expected, history.Contradicts(witness, 20), "%+v", witness)
	}
	for run := range maxDiskRunCount {
		history = history.Begin(IncarnationID(100+run), LogSequence(20+run))
	}
	require.Len(t, history, maxDiskRunCount)
	require.False(t, history.Contradicts(Witness{Incarnation: 8, Sequence: 20}, 1000), "a forgotten run")
}
