package server

import (
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
)

// parseOptionalTTL returns zero for an empty text.
func parseOptionalTTL(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	return command.ParseTTL(text)
}

// formatExpiry returns an empty text for a permanent key.
func formatExpiry(item client.Item) string {
	if item.ExpiresAt.IsZero() {
		return ""
	}
	return item.ExpiresAt.Format(time.RFC3339Nano)
}
