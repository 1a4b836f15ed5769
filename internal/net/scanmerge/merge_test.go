package scanmerge

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/command"
)

// readSource answers read from items, with any page that a source may return.
func readSource(t *rapid.T, items []command.Item, read Read[int], lastKey []byte) Result[int] {
	usesLastKey := lastKey != nil && rapid.Bool().Draw(t, "usesLastKey")
	items = slices.DeleteFunc(slices.Clone(items), func(item command.Item) bool {
		return string(item.Key) <= string(read.After) || usesLastKey && string(item.Key) > string(lastKey)
	})
	count := min(len(items), rapid.IntRange(1, read.Limit).Draw(t, "count"))
	if rapid.IntRange(0, 5).Draw(t, "failure") == 5 {
		return Result[int]{Read: read, Items: items[count/2 : count], Retries: []Read[int]{read}}
	}
	return Result[int]{Read: read, Items: items[:count], HasMore: count < len(items)}
}

func TestPageHasTheLowestKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sources := make([][]command.Item, rapid.IntRange(1, 20).Draw(t, "sourceCount"))
		options := Options[int]{
			Limit: rapid.IntRange(1, 100).Draw(t, "limit"), MaxSize: rapid.IntRange(1, 2000).Draw(t, "maxSize"),
			InitialWindow: 1, MaxWindow: rapid.IntRange(1, 8).Draw(t, "maxWindow"),
			StartReads: func(reads []Read[int], lastKey []byte, results chan<- Result[int]) {
				for _, read := range slices.Backward(reads) {
					results <- readSource(t, sources[read.Source], read, lastKey)
				}
			},
		}
		if rapid.Bool().Draw(t, "isLate") {
			options.SoftDeadline = time.Unix(1, 0)
		}
		var expected command.Page
		size, isFull := 0, false
		for index := range rapid.IntRange(0, 200).Draw(t, "keyCount") {
			item := command.Item{Key: fmt.Appendf(nil, "%03d", index), Value: make([]byte, rapid.IntRange(0, 50).Draw(t, "size")), Version: 1}
			source := rapid.IntRange(0, len(sources)-1).Draw(t, "source")
			sources[source] = append(sources[source], item)
			expected.HasMore = isFull
			if !isFull {
				expected.Items, size = append(expected.Items, item), size+len(item.Key)+len(item.Value)
				isFull = len(expected.Items) == options.Limit || size >= options.MaxSize
			}
		}
		var reads []Read[int]
		for source := range sources {
			reads = append(reads, Read[int]{Source: source, Limit: 1})
		}
		actual, err := ReadPage(t.Context(), reads, options)
		require.NoError(t, err)
		if !options.SoftDeadline.IsZero() && actual.HasMore && len(actual.Items) < len(expected.Items) {
			require.NotEmpty(t, actual.Items)
			expected = command.Page{Items: expected.Items[:len(actual.Items)], HasMore: true}
		}
		expected.HasMore = expected.HasMore || isFull && actual.HasMore // A full last page may have either value.
		require.Equal(t, expected, actual)
	})
}

func TestLargeValuesOfMostSourcesAreNotRead(t *testing.T) {
	const sourceCount = 5000
	var reads []Read[int]
	for index := range sourceCount {
		reads = append(reads, Read[int]{Source: (index + 1) * 3089 % sourceCount, Limit: 1})
	}
	readValueCount, value := 0, make([]byte, 100)
	page, err := ReadPage(t.Context(), reads, Options[int]{
		Limit: 1000, MaxSize: len(value), InitialWindow: 4, MaxWindow: 1024,
		StartReads: func(reads []Read[int], lastKey []byte, results chan<- Result[int]) {
			for _, read := range reads {
				result := Result[int]{Read: read}
				if key := fmt.Appendf(nil, "%04d", read.Source); lastKey == nil || string(key) <= string(lastKey) {
					result.Items, readValueCount = []command.Item{{Key: key, Value: value, Version: 1}}, readValueCount+1
				}
				results <- result
			}
		},
	})
	require.NoError(t, err)
	require.Equal(t, []command.Item{{Key: []byte("0000"), Value: value, Version: 1}}, page.Items)
	require.Less(t, readValueCount, 40)
}

func TestFullLastPageNeedsNoFurtherPage(t *testing.T) {
	items := []command.Item{{Key: []byte("a")}, {Key: []byte("b")}}
	page, err := ReadPage(t.Context(), make([]Read[int], 2), Options[int]{
		Limit: 2, MaxSize: 10, InitialWindow: 2, MaxWindow: 2,
		StartReads: func(_ []Read[int], _ []byte, results chan<- Result[int]) {
			results <- Result[int]{Items: items[1:]}
			results <- Result[int]{Items: items[:1]}
		},
	})
	require.NoError(t, err)
	require.Equal(t, command.Page{Items: items}, page)
}

func TestFailureReturnsNoItems(t *testing.T) {
	failure := errors.New("unavailable")
	page, err := ReadPage(t.Context(), make([]Read[int], 2), Options[int]{
		Limit: 10, MaxSize: 10, InitialWindow: 2, MaxWindow: 2,
		StartReads: func(_ []Read[int], _ []byte, results chan<- Result[int]) {
			results <- Result[int]{Items: []command.Item{{Key: []byte("a")}}}
			results <- Result[int]{Err: failure}
		},
	})
	require.ErrorIs(t, err, failure)
	require.Empty(t, page.Items)
}

func TestSoftDeadlineEndsPageBeforeUnfinishedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		items, start := []command.Item{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("d")}}, time.Now()
		page, err := ReadPage(t.Context(), []Read[int]{{Source: 0}, {Source: 1}}, Options[int]{
			Limit: 10, MaxSize: 10, InitialWindow: 2, MaxWindow: 2, SoftDeadline: start.Add(time.Second),
			StartReads: func(reads []Read[int], _ []byte, results chan<- Result[int]) {
				if reads[0].After == nil { // The continuation of source 0, which may have "c", has no result.
					results <- Result[int]{Read: reads[0], Items: items[:2], HasMore: true}
					results <- Result[int]{Read: reads[1], Items: items[2:]}
				}
			},
		})
		require.NoError(t, err)
		require.Equal(t, command.Page{Items: items[:2], HasMore: true}, page)
		require.Equal(t, time.Second, time.Since(start))
	})
}
