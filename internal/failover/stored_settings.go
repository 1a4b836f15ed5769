package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// storedSettings are those of one surviving node.
type storedSettings struct {
	settings   topology.Settings
	generation base.Generation
	// version is zero on a node of cluster version 2, and directly after a promotion.
	version, topologyVersion uint64
}

// selectNewestSettings prefers settings without a version only if their topology is newer.
func selectNewestSettings(candidates []storedSettings) topology.Settings {
	newest := slices.MaxFunc(candidates, func(a, b storedSettings) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.version, b.version), cmp.Compare(a.topologyVersion, b.topologyVersion))
	})
	for _, candidate := range candidates {
		if candidate.version == 0 && candidate.generation == newest.generation && candidate.topologyVersion > newest.topologyVersion {
			newest = candidate
		}
	}
	return newest.settings
}

// SelectClockMargin returns the largest margin that may be the current one. Settings without a version have no order, so
// those that selectNewestSettings has passed over may be the newer ones.
func (v *ClusterView) SelectClockMargin() time.Duration {
	margin := v.Settings.ClockMargin
	for _, candidate := range v.storedSettings {
		if candidate.version == 0 && candidate.generation == v.Generation && candidate.topologyVersion == v.Version {
			margin = max(margin, candidate.settings.ClockMargin)
		}
	}
	return margin
}

// AreSettingsNewer reports whether settingsVersion exceeds that of every probed node in generation.
func (v *ClusterView) AreSettingsNewer(generation base.Generation, settingsVersion uint64) bool {
	return !slices.ContainsFunc(v.storedSettings, func(probed storedSettings) bool {
		return probed.generation == generation && settingsVersion <= probed.version
	})
}
