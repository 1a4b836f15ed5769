package controlpb

import (
	"fmt"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// MaxSettingsDuration bounds max_write_stall, and so the durations that must be shorter.
	MaxSettingsDuration = 30 * 24 * time.Hour
	// MaxSettingsDelay bounds recover_after and repair_after, which a large value turns off.
	MaxSettingsDelay = 100 * 365 * 24 * time.Hour
	maxLinkBits      = 10_000_000_000_000
)

// ValidateSettings returns an error that names the first setting outside its range.
func ValidateSettings(settings *twinkvv1.Settings) error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int64
	}{
		{"max_write_stall_ms", settings.MaxWriteStallMs, 1, MaxSettingsDuration.Milliseconds()},
		{"async_after_ms", settings.AsyncAfterMs, topology.MinAsyncAfter.Milliseconds(), settings.MaxWriteStallMs - 1},
		{"clock_margin_ms", settings.ClockMarginMs, 0, settings.AsyncAfterMs - 1},
		{"recover_after_ms", settings.RecoverAfterMs, 0, MaxSettingsDelay.Milliseconds()},
		{"repair_after_ms", settings.RepairAfterMs, 0, MaxSettingsDelay.Milliseconds()},
		{"link_bits_per_second", settings.LinkBitsPerSecond, 1_000_000, maxLinkBits},
		{"link_budget_percent", int64(settings.LinkBudgetPercent), 1, 100},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("%s=%d: must be from %d to %d (clock_margin < async_after < max_write_stall)",
				field.name, field.value, field.minimum, field.maximum)
		}
	}
	minRetention, maxRetention := topology.MinHistoryRetention.Milliseconds(), topology.MaxHistoryRetention.Milliseconds()
	if retention := settings.HistoryRetentionMs; retention != 0 && (retention < minRetention || retention > maxRetention) {
		return fmt.Errorf("history_retention_ms=%d: must be from %d to %d", retention, minRetention, maxRetention)
	}
	minRetention, maxRetention = topology.MinFeedRetention.Milliseconds(), topology.MaxFeedRetention.Milliseconds()
	if retention := settings.GetFeedRetentionMs(); retention != 0 && (retention < minRetention || retention > maxRetention) {
		return fmt.Errorf("feed_retention_ms=%d: must be 0, or from %d to %d", retention, minRetention, maxRetention)
	}
	if !DecodeSettings(settings).AsyncPolicy.IsValid() {
		return fmt.Errorf("async_policy=%q: expected automatic or manual", settings.AsyncPolicy)
	}
	if name := settings.GetArbiterName(); name != "" {
		if err := tomltable.ValidateName(name); err != nil {
			return fmt.Errorf("arbiter_name=%.80q: %w", name, err)
		}
	}
	if address := settings.GetArbiterAddress(); address != "" {
		if err := topology.ValidateAddress(address); err != nil {
			return fmt.Errorf("arbiter_address=%q: %w", address, err)
		}
	}
	return nil
}
