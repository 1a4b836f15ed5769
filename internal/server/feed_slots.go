package server

import (
	"context"
	"slices"
	"sync"

	"github.com/puvela/twinkv/client"
)

// maxFeedCount bounds the feeds that one process forwards.
const maxFeedCount = 16

var (
	errFeedsFull     = newRefusal(client.CodeOverloaded, "the server is forwarding maxFeedCount=%d feeds", maxFeedCount)
	errFeedPreempted = newRefusal(client.CodeOverloaded,
		"the server is forwarding maxFeedCount=%d feeds, and another certificate has fewer of them; continue from the last cursor", maxFeedCount)
)

// feedSlots divides maxFeedCount among the names of the callers' certificates, so that none can lock out the others.
type feedSlots struct {
	mutex sync.Mutex
	// slots are in the order of their acquisition.
	slots []*feedSlot
}

type feedSlot struct {
	name   string
	cancel context.CancelCauseFunc
}

// acquireSlot returns the context of a feed. If all slots are taken, it ends the newest feed of the name with the most, provided that
// this keeps at least as many as name then has.
func (s *feedSlots) acquireSlot(ctx context.Context, name string) (_ context.Context, release func(), _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slots) == maxFeedCount {
		countsByName, highestCount, newestIndex := map[string]int{}, 0, 0
		for index, slot := range s.slots {
			if countsByName[slot.name]++; countsByName[slot.name] >= highestCount {
				highestCount, newestIndex = countsByName[slot.name], index
			}
		}
		if highestCount < countsByName[name]+2 {
			return nil, nil, errFeedsFull
		}
		s.slots[newestIndex].cancel(errFeedPreempted)
		s.slots = slices.Delete(s.slots, newestIndex, newestIndex+1)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	acquired := &feedSlot{name, cancel}
	s.slots = append(s.slots, acquired)
	return ctx, func() {
		cancel(nil)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.slots = slices.DeleteFunc(s.slots, func(slot *feedSlot) bool { return slot == acquired })
	}, nil
}
