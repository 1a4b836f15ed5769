package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
)

func TestScanWindowKeepsOnlyNeededPagesInAnyOrder(t *testing.T) {
	page := command.Page{Items: []command.Item{{Value: make([]byte, command.MaxPageSize/3)}}}
	readWindow := func(seed uint64, memorySize int64) (window *scanWindow, err *Error) {
		window = &scanWindow{
			memory: &membudget.Reservation{Budget: membudget.New(memorySize)}, limits: command.PageLimits{ItemCount: MaxScanLimit, Size: command.MaxPageSize},
		}
		for range maxScanWindow {
			window.calls = append(window.calls, &queryCall{})
		}
		calls := slices.Clone(window.calls)
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(calls)) {
			if err = window.addPage(calls[index], page); err != nil {
				return window, err
			}
		}
		require.Equal(t, calls[:4], window.calls)
		require.False(t, slices.ContainsFunc(calls[4:], func(call *queryCall) bool { return len(call.page.Items) > 0 }))
		return window, nil
	}
	for seed := range uint64(20) {
		window, err := readWindow(seed, 2*command.MaxPageSize)
		require.Nil(t, err)
		require.Equal(t, page, window.calls[3].page)
	}
	_, err := readWindow(0, command.MaxPageSize/2)
	require.Equal(t, CodeOverloaded, err.Code)
}
