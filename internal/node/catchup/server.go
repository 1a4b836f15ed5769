package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxQueuedRequestCount leaves room for the requests that a puller has abandoned.
	maxQueuedRequestCount = 4 * maxRequestCount
	// maxSessionCount bounds the open images for one peer. The least recently used is closed first.
	maxSessionCount = 16
	// An unused session stays open for sessionTimeout, so that a transfer can resume after an outage.
	// After its last chunk it stays for finishedSessionTimeout, in case that response is lost.
	sessionTimeout         = timing.ImageSessionTimeout
	finishedSessionTimeout = timing.FinishedSessionTimeout
	expiryInterval         = 5 * time.Second
)

// server answers the requests of other nodes.
type server struct {
	dependencies
	isCrossing             func(base.ShardID) bool
	peers                  []*peer
	expireAt               env.Instant
	entryPacer, imagePacer admissionQueue
	// entriesSentAt is the last call of updateEntryDebt. The peers should have all entries at backlogDueAt.
	entriesSentAt, backlogDueAt env.Instant
	joinReserve                 joinReserve
}

// peer is a node that pulls from this one. Its requests are served one at a time, in order, which lets
// a pipelined pull start where the previous one ended.
type peer struct {
	node     base.NodeID
	isRemote bool
	queue    []*request
	job      *job // The request being served, or nil.
	usedAt   env.Instant
	// isWaiting is set while admissionQueue.waiting has the peer.
	isWaiting bool
	// admittedAt is when it last left that queue. sentEpoch is that of the first entry in its last response with entries.
	admittedAt env.Instant
	sentEpoch  base.Epoch
	// nextIndexes holds, by shard, the entry after those sent last.
	nextIndexes map[base.ShardID]base.LogIndex
	sessions    []*session         // Least recently used first.
	oversized   []*oversizedResult // Least recently used first.
	pins        map[base.ShardID]*archivePin
	backlog     peerBacklog
	// compressor and yielder belong to the peer's read queue.
	compressor compressor
	yielder    maintenance.Yielder
}

func (p *peer) getReadQueue() env.Queue {
	return env.QueueBulkRead + env.Queue(p.node%env.BulkReadQueueCount)
}

// session is an open image that needs more than one chunk. While a job uses it, it belongs to the job.
type session struct {
	shard    base.ShardID
	reader   *kv.Image
	expireAt env.Instant
	// cursor follows the chunk sent last; isFinished means that this was the last one.
	cursor        []byte
	isFinished    bool
	sentSize      int64
	estimatedSize int64
}

func (s *server) receiveRequest(from base.NodeID, message envelope) error {
	received, err := decodeRequest(message)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(s.peers, func(candidate *peer) bool { return candidate.node == from })
	if index < 0 {
		index = len(s.peers)
		s.peers = append(s.peers, &peer{
			node: from, isRemote: s.isRemote(from), backlog: peerBacklog{sizesByShard: map[base.ShardID]int64{}},
			nextIndexes: map[base.ShardID]base.LogIndex{}, pins: map[base.ShardID]*archivePin{},
		})
	}
	received.isFromLogOnlyLearners = s.isFromLogOnlyLearners(from, received)
	sender := s.peers[index]
	sender.usedAt = s.environment.GetInstant()
	if len(sender.queue) == maxQueuedRequestCount {
		sender.queue = slices.Delete(sender.queue, 0, 1)
	}
	sender.queue = append(sender.queue, received)
	s.scheduleJob(sender)
	return nil
}

// takeSession removes the peer's session for shard and returns it, or nil.
func (p *peer) takeSession(shard base.ShardID) *session {
	index := slices.IndexFunc(p.sessions, func(candidate *session) bool { return candidate.shard == shard })
	if index < 0 {
		return nil
	}
	taken := p.sessions[index]
	p.sessions = slices.Delete(p.sessions, index, index+1)
	return taken
}

// renewSession keeps the peer's session for shard open, if it has one, while a chunk of it is sent in fragments.
func (p *peer) renewSession(shard base.ShardID, now env.Instant) {
	if renewed := p.takeSession(shard); renewed != nil {
		renewed.expireAt = now.Add(renewed.getTimeout())
		p.sessions = append(p.sessions, renewed)
	}
}

func (s *session) getTimeout() time.Duration {
	if s.isFinished {
		return finishedSessionTimeout
	}
	return sessionTimeout
}

func (s *server) keepSession(owner *peer, kept *session) {
	kept.expireAt = s.environment.GetInstant().Add(kept.getTimeout())
	if len(owner.sessions) == maxSessionCount {
		index := max(slices.IndexFunc(owner.sessions, func(candidate *session) bool { return candidate.isFinished }), 0)
		s.closeSession(owner.takeSession(owner.sessions[index].shard))
	}
	owner.sessions = append(owner.sessions, kept)
}

// closeSession releases an image, which involves no I/O.
func (s *server) closeSession(closed *session) {
	if closed != nil && closed.reader != nil {
		if err := closed.reader.Close(); err != nil {
			s.logger.Warn("failed to close an image", "shard", closed.shard, "error", err)
		}
		closed.reader = nil
	}
}

// expirePeers closes unused sessions and forgets idle peers. It returns when to call it again.
func (s *server) expirePeers(now env.Instant) env.Instant {
	if now >= s.expireAt {
		s.expireAt = now.Add(expiryInterval)
		s.peers = slices.DeleteFunc(s.peers, func(idle *peer) bool {
			idle.sessions = slices.DeleteFunc(idle.sessions, func(candidate *session) bool {
				if now >= candidate.expireAt {
					s.closeSession(candidate)
				}
				return candidate.reader == nil
			})
			for len(idle.oversized) > 0 && now >= idle.oversized[0].expireAt {
				idle.dropOversized(0)
			}
			maps.DeleteFunc(idle.pins, func(_ base.ShardID, pin *archivePin) bool { return now >= pin.expireAt })
			isUnused := idle.job == nil && len(idle.queue)+len(idle.sessions)+len(idle.pins) == 0
			return isUnused && now.Sub(idle.usedAt) >= finishedSessionTimeout
		})
	}
	if len(s.peers) == 0 {
		return env.Never
	}
	return s.expireAt
}

func (s *server) closeSessions() {
	for _, owner := range s.peers {
		for _, open := range owner.sessions {
			s.closeSession(open)
		}
		if owner.job != nil {
			for i := range owner.job.parts {
				s.closeSession(owner.job.parts[i].session)
			}
		}
	}
	s.peers = nil
}
