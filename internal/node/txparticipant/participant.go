package txparticipant

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// Host is the node of a Participant.
type Host interface {
	GetInstant() env.Instant
	GetWallTime() time.Time
	GetStateID() base.StateID
	GetClusterVersion() version.Version
	GetMaxWriteStall() time.Duration
	// GetNextRound returns when an entry that is proposed now is sent and synced.
	GetNextRound() env.Instant
}

// Leadership is one term of one shard.
type Leadership interface {
	// GetEpoch returns an epoch that no committed entry exceeds.
	GetEpoch() base.Epoch
	// CheckSteps returns the reason to append no step now, or command.CodeOK.
	CheckSteps() command.Code
	// CheckPrepare returns a further reason not to append prepare, or command.CodeOK.
	CheckPrepare(prepare *transaction.Prepare) command.Code
	// ProposeSteps requires that CheckSteps has passed. Shard.HandleResults follows for each entry, in order, or else Shard.End.
	ProposeSteps(entry []byte)
	// NeedsPartner reports whether a salvage has committed entries on this disk alone.
	NeedsPartner() bool
	// LoadTable returns false until every inherited entry is committed. Otherwise it calls done from a later input, with the
	// records after those entries, or with nil if they are unreadable.
	LoadTable(done func(*transaction.Table)) bool
}

// Counters describe the waits since the process started.
type Counters struct {
	// LockWaitCount counts the prepares and the single-tag writes that have been queued for a key.
	LockWaitCount uint64
	// ReadWaitCount counts the gets and scans that have waited for intents.
	ReadWaitCount uint64
}

// Participant schedules the Shards of a node.
type Participant struct {
	Counters
	host     Host
	exchange *txmessage.Exchange
	// changed shards must advance their waiters and reads, and proposing ones have steps for the next round.
	changed, proposing shardList
	// contended shards have waiters or delayed reads, or are not loaded. recording ones have intents or records to forget.
	contended, recording shardList
	// contentionCheckAt and recordCheckAt are when those two lists are next visited.
	contentionCheckAt, recordCheckAt env.Instant
	// encodedStep is the scratch space of measureStep.
	encodedStep []byte
	// freeRequests and freeQueues are reused, the latest first, because those are still in the processor's cache.
	freeRequests []*request
	freeQueues   [][]*request
}

// New returns a Participant without shards.
func New(host Host, exchange *txmessage.Exchange) *Participant {
	return &Participant{
		host: host, exchange: exchange,
		changed: shardList{flag: 1 << 0}, proposing: shardList{flag: 1 << 1}, contended: shardList{flag: 1 << 2}, recording: shardList{flag: 1 << 3},
	}
}

// HasChanges reports whether Advance must be called again at once.
func (p *Participant) HasChanges() bool { return len(p.changed.shards) > 0 }

// Advance runs the timers, grants locks and proposes the steps of a round that is due. It returns when it must be called again.
func (p *Participant) Advance() env.Instant {
	deadline := p.runTimers()
	p.changed.drainShards(func(s *Shard) {
		if s.table != nil {
			s.advanceReads()
			s.grantWaiters()
		}
	})
	if len(p.proposing.shards) == 0 {
		return deadline
	}
	if roundAt := p.host.GetNextRound(); roundAt > p.host.GetInstant() {
		return min(deadline, roundAt)
	}
	p.proposing.drainShards((*Shard).proposeQueue)
	return deadline
}

// maxFreeCount bounds the free requests and queues, and the capacity of such a queue.
const maxFreeCount = 4096

func (p *Participant) allocateRequest() *request {
	if r := takeLast(&p.freeRequests); r != nil {
		*r = request{}
		return r
	}
	return &request{}
}

// recycleEntry takes the requests of an applied entry.
func (p *Participant) recycleEntry(requests []*request) {
	for _, r := range requests {
		if !r.isListed && len(p.freeRequests) < maxFreeCount {
			r.step.Prepare.Part, r.step.Inspection = nil, nil
			p.freeRequests = append(p.freeRequests, r)
		}
	}
	if clear(requests); max(len(p.freeQueues), cap(requests)) < maxFreeCount {
		p.freeQueues = append(p.freeQueues, requests[:0])
	}
}

// takeLast returns the zero value if items is empty.
func takeLast[T any](items *[]T) (last T) {
	if index := len(*items) - 1; index >= 0 {
		last, (*items)[index] = (*items)[index], last
		*items = (*items)[:index]
	}
	return last
}

// shardList has each Shard at most once.
type shardList struct {
	// flag is set in Shard.listFlags of the members.
	flag          uint8
	shards, spare []*Shard
}

// addShard reports whether the list was empty.
func (l *shardList) addShard(s *Shard) (wasEmpty bool) {
	if wasEmpty = len(l.shards) == 0; s.listFlags&l.flag == 0 {
		s.listFlags |= l.flag
		l.shards = append(l.shards, s)
	}
	return wasEmpty
}

// drainShards empties the list, and calls visit for each member that has not ended. visit may add it again.
func (l *shardList) drainShards(visit func(*Shard)) {
	shards := l.shards
	l.shards = l.spare
	for _, s := range shards {
		if s.listFlags &^= l.flag; !s.hasEnded {
			visit(s)
		}
	}
	clear(shards)
	l.spare = shards[:0]
}
