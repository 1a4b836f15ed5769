package topology

import (
	"cmp"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// MinAsyncAfter leaves room for a few lease requests and a controller election.
const MinAsyncAfter = time.Second

// AsyncPolicy says who may start a switch to async.
type AsyncPolicy string

const (
	// AsyncAutomatic lets the controller switch when the secondary site is impaired.
	AsyncAutomatic AsyncPolicy = "automatic"
	// AsyncManual lets writes fail until the secondary site returns or an operator requests the switch.
	AsyncManual AsyncPolicy = "manual"
)

// IsValid reports whether p is one of the constants.
func (p AsyncPolicy) IsValid() bool { return p == AsyncAutomatic || p == AsyncManual }

// The range of Settings.HistoryRetention. The nodes remember the times of the snapshots of somewhat more than a day.
const (
	MinHistoryRetention = time.Second
	MaxHistoryRetention = 24 * time.Hour
)

// Settings are the cluster-wide parameters. The cluster file gives their values at bootstrap; from
// then on the controller owns them and distributes changes.
type Settings struct {
	// MaxWriteStall bounds the duration of every request.
	MaxWriteStall time.Duration
	// AsyncAfter is the duration of a secondary node's lease. The default leaves 250 ms to reconnect after a drop of 3 s.
	AsyncAfter time.Duration
	// RecoverAfter is how long the secondary site must be stable before sync-recover starts.
	RecoverAfter time.Duration
	// ClockMargin bounds the wall clock error that a promotion verdict tolerates.
	ClockMargin time.Duration
	// RepairAfter is how long a node must be down before its replicas are rebuilt elsewhere.
	RepairAfter time.Duration
	// HistoryRetention is how long snapshots stay readable.
	HistoryRetention time.Duration
	// DropsAsyncHistory lets a primary node delete the history of async writes instead of refusing puts. The cluster file cannot set it.
	DropsAsyncHistory bool
	// FeedRetention is how long the change feed keeps a change after the floor has passed it. Zero disables the feed. The
	// cluster file cannot set it.
	FeedRetention time.Duration
	// FeedRetainedEpochs tells which cursors survive the last promotions. Only a promotion changes it.
	FeedRetainedEpochs RetainedEpochs
	// FeedVersion6Epoch is the first epoch of the first generation that has begun at version.V6, or zero. No earlier binary has
	// served a change from there on. Only the start of a generation sets it.
	FeedVersion6Epoch base.Epoch
	// LinkBitsPerSecond is the capacity of the link between the sites.
	LinkBitsPerSecond int64
	// LinkBudgetPercent is the share of the link that foreground and catch-up traffic may use together.
	LinkBudgetPercent int
	AsyncPolicy       AsyncPolicy
	// ArbiterAddress is the arbiter's gRPC address, or empty without an arbiter.
	ArbiterAddress string
	// ArbiterName is the name in the arbiter's certificate, or empty for the constant ArbiterName.
	ArbiterName string
	// WritesHeld refuses all client writes. A promotion sets it, and the cluster file cannot.
	WritesHeld bool
	// RevokedNames only grows, and the cluster file cannot set it.
	RevokedNames NameList
}

// GetLinkBudget returns the bytes per second that foreground and catch-up traffic may use together.
func (s Settings) GetLinkBudget() float64 {
	return float64(s.LinkBitsPerSecond) / 8 * float64(s.LinkBudgetPercent) / 100
}

// GetArbiterName returns the name in the arbiter's certificate, or the empty string without an arbiter.
func (s Settings) GetArbiterName() string {
	if s.ArbiterAddress == "" {
		return ""
	}
	return cmp.Or(s.ArbiterName, ArbiterName)
}

// MakeDefaultSettings returns the settings of a cluster file that sets none.
func MakeDefaultSettings() Settings {
	return Settings{
		MaxWriteStall:     10 * time.Second,
		AsyncAfter:        3250 * time.Millisecond,
		RecoverAfter:      10 * time.Second,
		ClockMargin:       250 * time.Millisecond,
		RepairAfter:       5 * time.Minute,
		HistoryRetention:  time.Hour,
		LinkBitsPerSecond: 10_000_000_000,
		LinkBudgetPercent: 70,
		AsyncPolicy:       AsyncAutomatic,
	}
}
