package offline

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// ValueReport is what one replica has for a key.
type ValueReport struct {
	// Key is quoted, as in the listing of a salvage.
	Key string `json:"key"`
	// Version is zero if the key is absent, or if Error is set.
	Version base.Version `json:"version"`
	Value   []byte       `json:"value_base64"`
	Error   string       `json:"error,omitempty"`
}

// readValues reads each key by itself, so that other unreadable keys do not matter.
func readValues(image *kv.Image, keys [][]byte) (reports []ValueReport) {
	for _, key := range keys {
		report := ValueReport{Key: fmt.Sprintf("%q", key)}
		page, err := image.Query(&command.Query{Kind: command.QueryGet, Key: key})
		if err != nil {
			report.Error = err.Error()
		} else if len(page.Items) > 0 {
			report.Version, report.Value = page.Items[0].Version, page.Items[0].Value
		}
		reports = append(reports, report)
	}
	return reports
}
