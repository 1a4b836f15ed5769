package client

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

var (
	// maxMergedLimits are large because each merged page visits every shard.
	maxMergedLimits   = command.PageLimits{ItemCount: 128 * MaxScanLimit, Size: 32 << 20}
	maxResponseLimits = command.PageLimits{ItemCount: command.MaxNodePageItemCount, Size: command.MaxNodePageSize}
)

// The factors from one page to the next. minInitialGrowth applies after a page with the initial limits.
const (
	minInitialGrowth = 2
	maxPageGrowth    = 32
)

// pageSizer chooses the limits of the pages of [Client.ScanPages]. A page takes a fixed time, to visit the shards, and a time for
// its data. Only the latter depends on the limits, and it may use a third of what the former leaves of the timeout.
type pageSizer struct {
	limits, initialLimits, maxLimits command.PageLimits
	// fixedDuration is that of the last page with initialLimits.
	fixedDuration time.Duration
}

func makePageSizer(initialLimits, maxLimits command.PageLimits) pageSizer {
	return pageSizer{limits: initialLimits, initialLimits: initialLimits, maxLimits: maxLimits}
}

func (s *pageSizer) hasGrown() bool { return s.limits != s.initialLimits }

func (s *pageSizer) resetLimits() { s.limits = s.initialLimits }

// observePage takes a page that was read with s.limits.
func (s *pageSizer) observePage(items []Item, duration, timeout time.Duration) {
	growth := (timeout - s.fixedDuration).Seconds() / 3 / max(duration-s.fixedDuration, time.Millisecond).Seconds()
	if !s.hasGrown() { // All of the duration may be due to the data, as on a narrow path. Only a larger page can tell.
		s.fixedDuration, growth = duration, max(timeout.Seconds()/3/max(duration, time.Millisecond).Seconds(), minInitialGrowth)
	}
	lowest, size := s.initialLimits, 0
	if growth >= 1 { // A page can be short because of a bad estimate of its end.
		lowest = s.limits
	}
	for index := range items {
		size += len(items[index].Key) + len(items[index].Value)
	}
	scaleLimit := func(actual, low, high int) int {
		return min(max(int(min(growth, maxPageGrowth)*float64(actual)), low), high)
	}
	s.limits = command.PageLimits{
		ItemCount: scaleLimit(s.limits.ItemCount, lowest.ItemCount, s.maxLimits.ItemCount),
		Size:      scaleLimit(size, lowest.Size, s.maxLimits.Size),
	}
}
