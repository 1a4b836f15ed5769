// Package alarm holds the conditions of a process that need an operator's attention. A process sends its
// alarms to the controller leader, which lists them in the status.
package alarm

import (
	"cmp"
	"slices"
	"strings"
)

// maxDetailSize bounds Alarm.Detail, because every report repeats it.
const maxDetailSize = 512

// Kind is a constant in kebab case, such as "disk-full". It is the value of a metric label.
type Kind string

// KindCatchUpBlocked says that a storage node lacks the disk space to catch up. The floor does not wait for such a node.
const KindCatchUpBlocked Kind = "catch-up-blocked"

// KindDiskFull is raised by a storage node that has withdrawn, or whose shards refuse puts.
const KindDiskFull Kind = "disk-full"

// Alarm is one condition.
type Alarm struct {
	Kind Kind
	// Detail is a clause that states the condition. It need not name the process.
	Detail string
}

// Set holds at most one alarm of each kind. The zero value is empty. It is not safe for concurrent use.
type Set struct{ alarms []Alarm }

// Raise adds the alarm of kind, or replaces its detail. It stays until Clear, or until the process ends.
func (s *Set) Raise(kind Kind, detail string) {
	// A protobuf string must be valid UTF-8, which a file name or a truncated text may not be.
	raised := Alarm{Kind: kind, Detail: strings.ToValidUTF8(detail[:min(len(detail), maxDetailSize)], "?")}
	index, isFound := slices.BinarySearchFunc(s.alarms, kind, func(a Alarm, kind Kind) int { return cmp.Compare(a.Kind, kind) })
	if isFound {
		s.alarms[index] = raised
	} else {
		s.alarms = slices.Insert(s.alarms, index, raised)
	}
}

// Clear removes the alarm of kind, if there is one.
func (s *Set) Clear(kind Kind) {
	s.alarms = slices.DeleteFunc(s.alarms, func(a Alarm) bool { return a.Kind == kind })
}

// List returns a copy of the alarms, sorted by kind.
func (s *Set) List() []Alarm { return slices.Clone(s.alarms) }

// MaxNamedShardCount bounds the shards that the message of an alarm lists.
const MaxNamedShardCount = 20
