package liveness

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// Contact is the arrival time of a peer's latest message. The zero value means that none has arrived.
type Contact struct{ receivedAt env.Instant }

// RecordMessage notes a message that arrived at now.
func (c *Contact) RecordMessage(now env.Instant) { c.receivedAt = now }

// GetInstant returns when the latest message arrived, or zero.
func (c *Contact) GetInstant() env.Instant { return c.receivedAt }

// IsLive reports whether a message arrived less than timeout before now.
func (c *Contact) IsLive(now env.Instant, timeout time.Duration) bool {
	return c.receivedAt != 0 && now.Sub(c.receivedAt) < timeout
}

// DiscountPause excludes pause from the peer's silence.
func (c *Contact) DiscountPause(pause Pause) { c.receivedAt = pause.ShiftInstant(c.receivedAt) }
