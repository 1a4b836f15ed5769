// Package version defines the cluster version, which selects the formats of frames, log records and commands.
//
// Each binary supports a Range of versions, and each process reports its Range to the controller leader. The
// leader raises the persisted cluster version on an operator's request, if every process supports the new one, and never
// lowers it. A process writes a format only when the cluster version has reached the version that introduced it.
// Binaries whose ranges contain the cluster version can therefore run together.
//
// To change a format, add a Version constant, make it Latest, write the new format only if the cluster version
// is at least that constant, and keep reading the earlier format.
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
	// V3 is the first version that a running cluster reaches node by node.
	V3 Version = 3
	// V4 records recoveries, and what they dropped, as durable facts.
	V4 Version = 4
	// V5 stages changes that span several log entries, and keeps typed records of stores and missing writes.
	V5 Version = 5
	// Latest is the highest version that this binary supports.
	Latest = V5
)

// ErrUnsupported means that a binary cannot run at a cluster version. It never implies damaged data.
var ErrUnsupported = errors.New("unsupported cluster version")

// DecodeStored returns the version at which stored data runs. Negotiated reads every format of Initial, whose
// records have no version field, so such data runs at Negotiated.
func DecodeStored(stored uint32) Version { return max(Version(min(stored, math.MaxUint8)), Negotiated) }

// MakeFeatureError returns the refusal of a feature that needs a higher cluster version than actual.
func MakeFeatureError(feature string, actual, required Version) error {
	return fmt.Errorf("cluster version=%d, and %s needs at least %d: %s", actual, feature, required, UpgradeAdvice)
}

// UpgradeAdvice tells an operator how to raise the cluster version.
const UpgradeAdvice = "upgrade every process, and run `twinkv upgrade finalize`"

// Range is the versions from Min to Max, inclusive.
type Range struct{ Min, Max Version }

// GetSupported returns the Range of this binary.
func GetSupported() Range { return Range{Min: Negotiated, Max: Latest} }

func (r Range) String() string { return fmt.Sprintf("%d to %d", r.Min, r.Max) }

// Contains reports whether r includes actual.
func (r Range) Contains(actual Version) bool { return r.Min <= actual && actual <= r.Max }

// CheckVersion returns an error that wraps ErrUnsupported unless r contains actual, the version of subject.
func (r Range) CheckVersion(subject string, actual Version) error {
	if r.Contains(actual) {
		return nil
	}
	age := "old"
	if actual < r.Min {
		age = "new"
	}
	return fmt.Errorf("%w: %s has cluster version %d, and this binary is too %s for it: it supports versions %s",
		ErrUnsupported, subject, actual, age, r)
}
