package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConditionOnOtherKeyIsUnwritten(t *testing.T) {
	written, other := Condition{Key: []byte("payment/1"), Version: 7}, Condition{Key: []byte("payment/2")}
	writes := []Write{{Key: written.Key}}
	for _, conditions := range [][]Condition{{other}, {written, other}} {
		require.Equal(t, []Condition{other}, (&Command{Conditions: conditions, Writes: writes}).ListUnwrittenConditions())
	}
	require.Equal(t, []Condition{other}, (&Command{Conditions: []Condition{other}}).ListUnwrittenConditions())
}

func TestConditionOnWrittenKeyNeedsNoAllocation(t *testing.T) {
	key := []byte("payment/0123456789abcdef0123456789abcdef")
	swap := &Command{Conditions: []Condition{{Key: key, Version: 7}}, Writes: []Write{{Key: key}}}
	require.Empty(t, swap.ListUnwrittenConditions())
	require.Zero(t, testing.AllocsPerRun(100, func() { swap.ListUnwrittenConditions() }))
}
