package reconcile

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// writePeriod bounds the old leaders' clocks at a set of writes, in whole seconds. Its zero value has no write.
type writePeriod struct {
	first, last time.Time
	// isFirstUnknown is set if a write may precede first.
	isFirstUnknown bool
}

// addTime ignores the zero value, and an entry time of zero.
func (p *writePeriod) addTime(writtenAt time.Time) {
	if writtenAt.Unix() <= 0 {
		return
	}
	if p.first.IsZero() || writtenAt.Before(p.first) {
		p.first = writtenAt
	}
	if writtenAt.After(p.last) {
		p.last = writtenAt
	}
}

func (p *writePeriod) addPeriod(other writePeriod) {
	p.addTime(other.first)
	p.addTime(other.last)
	p.isFirstUnknown = p.isFirstUnknown || other.isFirstUnknown
}

// encodeBounds returns nil for an unknown bound.
func (p *writePeriod) encodeBounds() (first, last *timestamppb.Timestamp) {
	switch {
	case p.last.IsZero():
		return nil, nil
	case p.isFirstUnknown:
		return nil, timestamppb.New(p.last)
	default:
		return timestamppb.New(p.first), timestamppb.New(p.last)
	}
}

// convertEntryTime takes a raft.Entry.Time.
func convertEntryTime(unixSeconds uint32) time.Time { return time.Unix(int64(unixSeconds), 0).UTC() }
