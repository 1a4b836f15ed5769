package version

import (
	"errors"
	"fmt"
	"math"
)

// Version is a cluster version. It is the first byte of every frame and of every log batch.
type Version uint8

const (
	// Initial is the first release, which reports no Range and so cannot run together with a later one.
	Initial Version = 1
	// Negotiated is the first version whose processes report their Range.
	Negotiated Version = 2
	// V3 adds key expiry, restores in place and the consent to sync.
	V3 Version = 3
	// V4 records recoveries, and what they dropped, as durable facts.
	V4 Version = 4
	// V5 stages changes that span several log entries, and keeps typed records of stores and missing writes.
	V5 Version = 5
	// V6 records what `dr reconcile apply` needs to put each dropped transaction back exactly once.
	V6 Version = 6
	// Latest is the highest version that this binary supports.
	Latest = V6
)

// ErrUnsupported means that a binary cannot run at a cluster version. It never implies damaged data.
var ErrUnsupported = errors.New("unsupported cluster version")

// DecodeStored returns the version of stored data. Negotiated reads every format of Initial, whose
// records have no version field, so such data counts as Negotiated.
func DecodeStored(stored uint32) Version { return max(Version(min(stored, math.MaxUint8)), Negotiated) }

// FeatureError refuses an operation, before any change, because it needs a higher cluster version.
type FeatureError struct {
	Feature          string
	Actual, Required Version
}

func (e *FeatureError) Error() string {
	return fmt.Sprintf("cluster version=%d, and %s needs at least %d: %s", e.Actual, e.Feature, e.Required, UpgradeAdvice)
}

// MakeFeatureError returns a FeatureError.
func MakeFeatureError(feature string, actual, required Version) error {
	return &FeatureError{Feature: feature, Actual: actual, Required: required}
}

// CheckFinalized returns a FeatureError for feature if actual is below Latest.
func CheckFinalized(feature string, actual Version) error {
	return CheckFeature(feature, actual, Latest)
}

// CheckFeature returns a FeatureError for feature if actual is below required.
func CheckFeature(feature string, actual, required Version) error {
	if actual >= required {
		return nil
	}
	return MakeFeatureError(feature, actual, required)
}

// UpgradeAdvice tells an operator how to raise the cluster version.
const UpgradeAdvice = "upgrade every running process, and run `twinkv upgrade finalize`"

// Range is the versions from Min to Max, inclusive.
type Range struct{ Min, Max Version }

// GetSupported returns the versions at which this binary serves requests.
func GetSupported() Range { return Range{Min: V4, Max: Latest} }

func (r Range) String() string { return fmt.Sprintf("%d to %d", r.Min, r.Max) }

// CanDecode reports whether a binary with r reads the frames and the stored data of actual.
func (r Range) CanDecode(actual Version) bool { return Negotiated <= actual && actual <= r.Max }

// CheckVersion returns an error that wraps ErrUnsupported unless CanDecode holds for actual, the version of subject.
func (r Range) CheckVersion(subject string, actual Version) error {
	if r.CanDecode(actual) {
		return nil
	}
	age := "old"
	if actual < r.Min {
		age = "new"
	}
	return fmt.Errorf("%w: %s has cluster version %d, and this binary is too %s for it: it supports versions %s",
		ErrUnsupported, subject, actual, age, r)
}

// NeedsFullStop reports whether a cluster at actual must be finalized before a binary with r serves it.
func (r Range) NeedsFullStop(actual Version) bool { return actual < r.Min }

// MakeFullStopError returns the error with which a process stops, because peer still runs the cluster at actual.
func (r Range) MakeFullStopError(peer string, actual Version) error {
	return fmt.Errorf("%w: %s runs an earlier binary at cluster version %d, and this binary supports versions %s: "+
		"this upgrade needs a full stop of the cluster", ErrUnsupported, peer, actual, r)
}
