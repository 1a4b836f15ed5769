package feedreader

import (
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// starter takes the snapshot at which a feed without a cursor begins.
type starter struct {
	caller     *caller
	isInFlight bool
	// failingSince is the time of the first failure, or zero.
	failingSince, nextAttemptAt time.Duration
}

func (s *starter) createSnapshotIfDue(retryTimeout time.Duration, handleSnapshot func(base.Snapshot)) {
	if s.isInFlight || !s.caller.isDue(s.nextAttemptAt) {
		return
	}
	s.isInFlight = true
	s.caller.submitQuery(0, command.Query{Kind: command.QueryCreateSnapshot}, func(answer result) error {
		s.isInFlight = false
		if answer.err != nil {
			return s.recordFailure(answer.err, retryTimeout)
		}
		snapshot, err := command.DecodeSnapshotPage(answer.page)
		if err != nil {
			return s.recordFailure(err, retryTimeout)
		}
		handleSnapshot(snapshot)
		return nil
	})
}

// recordFailure fails once the first failure is older than retryTimeout.
func (s *starter) recordFailure(cause error, retryTimeout time.Duration) error {
	now := s.caller.getTime()
	if s.nextAttemptAt = now + maxBackoff; s.failingSince == 0 {
		s.failingSince = now
	}
	if err := s.caller.findCertificateRefusal(); err != nil {
		return err
	}
	if now-s.failingSince > retryTimeout {
		return fmt.Errorf("%w: take the first snapshot: %s", ErrUnavailable, cause.Error())
	}
	return nil
}
