package kv

import (
	"slices"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// HasStartupRecords reports whether keys can hold a record that Open reads.
func HasStartupRecords(keys engine.KeyRange) bool {
	return slices.ContainsFunc([]keyKind{kindInstall, kindMetadata, kindShard}, func(kind keyKind) bool {
		return overlapsPrefix(keys, []byte{byte(kind)})
	})
}
