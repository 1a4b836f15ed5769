package kv

import (
	"slices"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// HasStartupRecords reports whether keys can hold a record that Open reads.
func HasStartupRecords(keys engine.KeyRange) bool {
	return slices.ContainsFunc([]schema.Kind{schema.KindInstall, schema.KindMetadata, schema.KindShard}, func(kind schema.Kind) bool {
		return overlapsPrefix(keys, []byte{byte(kind)})
	})
}
