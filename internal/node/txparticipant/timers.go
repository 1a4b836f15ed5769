package txparticipant

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

const (
	contentionCheckInterval = 10 * time.Millisecond
	// abortDelay is how long a waiter gives the younger holders to finish.
	abortDelay = 20 * time.Millisecond
	// stallReportDelay is how long a request waits before it reports all holders, whose homes abort those that lack a vote.
	stallReportDelay = 100 * time.Millisecond
	// An intent is old if it has survived one recordCheckInterval.
	recordCheckInterval = 250 * time.Millisecond
	// Each query or abort request postpones the next ones by messageInterval, which bounds their rate during a long stall.
	messageInterval = 20 * time.Microsecond
)

func (s *Shard) markContended() {
	if p := s.participant; p.contended.addShard(s) {
		p.contentionCheckAt = p.host.GetInstant().Add(contentionCheckInterval)
	}
}

func (s *Shard) markRecording() {
	if p := s.participant; p.recording.addShard(s) {
		p.recordCheckAt = p.host.GetInstant().Add(recordCheckInterval)
	}
}

// runTimers returns when it must be called again.
func (p *Participant) runTimers() env.Instant {
	now, deadline := p.host.GetInstant(), env.Never
	if len(p.contended.shards) > 0 && now >= p.contentionCheckAt {
		p.contended.drainShards(func(s *Shard) { s.checkContention(now) })
	}
	if len(p.recording.shards) > 0 && now >= p.recordCheckAt {
		queryCount := 0
		p.recording.drainShards(func(s *Shard) { queryCount += s.checkRecords(now) })
		p.recordCheckAt = now.Add(recordCheckInterval + time.Duration(queryCount)*messageInterval)
	}
	if len(p.contended.shards) > 0 {
		deadline = p.contentionCheckAt
	}
	if len(p.recording.shards) > 0 {
		deadline = min(deadline, p.recordCheckAt)
	}
	return deadline
}

func (s *Shard) checkContention(now env.Instant) {
	s.expireReads()
	s.checkWaiters(now)
	switch {
	case s.table == nil:
		s.isLoading = s.isLoading || s.leadership.LoadTable(s.finishLoad)
	case len(s.waiters)+len(s.holds)+len(s.withheld) == 0:
		return
	case now >= s.abortRequestsAt:
		s.abortRequestsAt = now.Add(time.Duration(s.requestAborts(now)) * messageInterval)
	}
	s.markChanged()
	s.markContended()
}

// requestAborts reports the intents that block a waiter or a read to their homes, and returns their number. A waiter for a
// stalled key reports only the holders that have stalled it.
func (s *Shard) requestAborts(now env.Instant) int {
	isReported, isVisited := map[transaction.AttemptID]bool{}, map[*keyQueue]bool{}
	reportHolder := func(intent *transaction.Intent, isOlder bool, wait time.Duration) {
		if (isOlder || wait >= stallReportDelay) && !isReported[intent.Attempt] && !s.endingIntents[intent.Attempt] {
			isReported[intent.Attempt] = isOlder
			s.sendToHome(intent.Attempt, txmessage.KindAbortRequest, isOlder)
		}
	}
	for _, r := range s.waiters {
		w := r.wait
		if w == nil || w.isGranted || !r.isWide && now.Sub(w.startedAt) < abortDelay {
			continue
		}
		for index, q := range w.queues {
			if w.isStalled && !q.isStalled || isVisited[q] {
				continue
			}
			lock := &w.locks[index]
			held := s.table.FindLocks(lock.Key)
			if held == nil || held.IsShared && lock.IsShared && !w.isUncertain {
				continue
			}
			isVisited[q] = true
			for _, intent := range held.Holders {
				if !q.isPassing(intent) {
					reportHolder(intent, compareAges(w.age, age{intent.Priority, intent.Attempt.Home}) < 0, now.Sub(w.startedAt))
				}
			}
		}
	}
	for _, h := range s.holds {
		if wait := now.Sub(h.startedAt); wait >= stallReportDelay {
			for _, intent := range s.listWriters(h) {
				reportHolder(intent, false, wait)
			}
		}
	}
	return len(isReported)
}

// checkRecords asks for the resolves of the old intents, and returns their number. The home's own intents belong to its coordinator.
func (s *Shard) checkRecords(now env.Instant) (queryCount int) {
	oldIndex := s.oldIndex
	s.prepares, s.hasLargeIntent = nil, s.hasLargeIntent && s.table.CountIntents() > 0
	for _, intent := range s.table.ListIntents() {
		if s.oldIndex = max(s.oldIndex, intent.Position.Index); intent.Position.Index <= oldIndex && intent.Attempt.Home != s.id {
			s.sendToHome(intent.Attempt, txmessage.KindQuery, false)
			queryCount++
		}
	}
	s.checkForgets(now)
	if s.table.CountIntents()+len(s.forgettable)+len(s.retained) > 0 {
		s.markRecording()
	}
	return queryCount
}

func (s *Shard) sendToHome(attempt transaction.AttemptID, kind txmessage.Kind, isOlder bool) {
	message := txmessage.Message{Kind: kind, Shard: s.id, Step: transaction.Step{Attempt: attempt}, IsOlder: isOlder}
	s.sendMessage(s.participant.exchange.FindLeader(attempt.Home), &message)
}
