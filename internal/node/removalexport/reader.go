// Package removalexport reads, in pages, the writes that a consistent promotion would remove from a node's fenced replicas.
// It changes no replica.
package removalexport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxRemovalSessionCount lets a dry run and a promotion read large shards of one node at the same time.
	maxRemovalSessionCount = 2
	removalSessionTimeout  = time.Minute
)

// Host is the partition of a Reader.
type Host interface {
	// CallAfterApply calls done once all committed entries that are queued by now are applied.
	CallAfterApply(done func())
	// HasReplica reports whether the node has a replica of shard, and its store is store.
	HasReplica(shard base.ShardID, store base.StoreID) bool
	// ListUnappliedEntries returns the entries that follow the applied state of shard, committed or not.
	ListUnappliedEntries(shard base.ShardID) []raft.Entry
	IsDamaged(shard base.ShardID) bool
}

// Reader has the sessions that wait for the request for their next page.
type Reader struct {
	host        Host
	environment env.Environment
	store       *kv.Store
	sessions    []*removalSession
}

// NewReader returns the reader for the replicas of host, whose applied state is in store.
func NewReader(host Host, environment env.Environment, store *kv.Store) *Reader {
	return &Reader{host: host, environment: environment, store: store}
}

// removalSession reads the writes that a promotion would remove from one fenced replica, a page for each request.
type removalSession struct {
	shard       base.ShardID
	epoch       base.Epoch
	lastVersion base.Version
	pageIndex   uint32
	// unapplied are the entries after the applied state.
	unapplied []raft.Entry
	// reader is nil before the first page.
	reader *kv.RemovalReader
	usedAt env.Instant
}

// ReadChanges implements that method of participant.Host.
func (r *Reader) ReadChanges(request *failoverpb.ReadChanges, done func([]*failoverpb.ChangePage, error)) {
	if size := request.GetPageSize(); size == 0 || size > failoverpb.MaxRemovalPageSize {
		done(nil, fmt.Errorf("page size=%d, expected 1 to %d; the command may be older than the node", size, failoverpb.MaxRemovalPageSize))
		return
	}
	r.host.CallAfterApply(func() {
		var sessions []*removalSession
		for _, cursor := range request.Cursors {
			if r.host.HasReplica(base.ShardID(cursor.Shard), base.StoreID(cursor.Store)) {
				session, err := r.takeSession(cursor)
				if err != nil {
					done(nil, err)
					return
				}
				sessions = append(sessions, session)
			}
		}
		r.readSessions(request, sessions, done)
	})
}

// readSessions uses several queues unless the pages have writes, whose size request.TotalSize must bound.
func (r *Reader) readSessions(request *failoverpb.ReadChanges, sessions []*removalSession, done func([]*failoverpb.ChangePage, error)) {
	groupSize := len(sessions)
	if request.StartOnly || request.CountOnly {
		groupSize = len(sessions)/env.RemovalQueueCount + 1
	}
	groups := slices.Collect(slices.Chunk(sessions, max(groupSize, 1)))
	if len(groups) == 0 {
		done(nil, nil)
	}
	pages, failures, runningCount := make([][]*failoverpb.ChangePage, len(groups)), make([]error, len(groups)), len(groups)
	for groupIndex, group := range groups {
		env.SubmitFunc(r.environment, env.QueueRemoval+env.Queue(groupIndex), func() {
			pages[groupIndex], failures[groupIndex] = readChangePages(r.store, request, group)
		}, func() {
			for index, page := range pages[groupIndex] {
				session := group[index]
				page.Damaged = r.host.IsDamaged(session.shard)
				if page.HasMore && len(request.Cursors) == 1 && !request.StartOnly {
					r.keepSession(session)
				}
			}
			if runningCount--; runningCount == 0 {
				done(slices.Concat(pages...), cmp.Or(failures...))
			}
		})
	}
}

func (r *Reader) takeSession(cursor *failoverpb.ChangeCursor) (*removalSession, error) {
	session := &removalSession{shard: base.ShardID(cursor.Shard), epoch: base.Epoch(cursor.Epoch), lastVersion: base.Version(cursor.LastVersion)}
	if cursor.PageIndex == 0 {
		session.unapplied = r.host.ListUnappliedEntries(session.shard)
		return session, nil
	}
	for index, kept := range r.sessions {
		if kept.shard == session.shard && kept.epoch == session.epoch && kept.pageIndex == cursor.PageIndex {
			r.sessions = slices.Delete(r.sessions, index, index+1)
			return kept, nil
		}
	}
	return nil, fmt.Errorf("no read of shard=%d is at page index=%d", session.shard, cursor.PageIndex)
}

func (r *Reader) keepSession(session *removalSession) {
	session.usedAt = r.environment.GetInstant()
	r.sessions = append(r.sessions, session)
	r.sessions = slices.Delete(r.sessions, 0, max(len(r.sessions)-maxRemovalSessionCount, 0))
}

// ExpireSessions ends the sessions that have had no request for removalSessionTimeout.
func (r *Reader) ExpireSessions(now env.Instant) {
	r.sessions = slices.DeleteFunc(r.sessions, func(session *removalSession) bool {
		return now.Sub(session.usedAt) > removalSessionTimeout
	})
}

// readChangePages returns a page for each of the first sessions, until their writes reach request.TotalSize.
func readChangePages(
	store *kv.Store, request *failoverpb.ReadChanges, sessions []*removalSession,
) (pages []*failoverpb.ChangePage, err error) {
	var overlay *kv.Store
	if slices.ContainsFunc(sessions, func(session *removalSession) bool { return session.reader == nil }) {
		if overlay, err = store.OpenOverlay(); err != nil {
			return nil, err
		}
	}
	maxTotalSize := min(max(uint64(request.TotalSize), 1), failoverpb.MaxRemovalPageSize)
	for totalSize := uint64(0); len(pages) < len(sessions) && (totalSize < maxTotalSize || request.StartOnly); {
		session := sessions[len(pages)]
		page, err := session.readPage(overlay, request)
		// HistoryStart exceeds the surveyed one if an unapplied entry overwrites an unreadable value, or if the disk has
		// become full.
		if errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrHistoryExpired) {
			page = &failoverpb.ChangePage{Shard: uint32(session.shard), Unreadable: true}
		} else if err != nil {
			return nil, fmt.Errorf("read the changes of shard=%d from epoch=%d: %w", session.shard, session.epoch, err)
		}
		pages, totalSize = append(pages, page), totalSize+page.Size
	}
	return pages, nil
}

func (s *removalSession) readPage(overlay *kv.Store, request *failoverpb.ReadChanges) (_ *failoverpb.ChangePage, err error) {
	if request.StartOnly && s.reader == nil {
		start, keySize, err := overlay.ReadRemovalStart(s.shard, s.unapplied, s.epoch, failoverpb.SurveyPageCount*int(request.PageSize))
		page := s.makePage(start, start.FirstVersion != 0)
		page.Size = uint64(keySize)
		return page, err
	}
	if s.reader == nil {
		if s.reader, err = overlay.OpenRemoval(s.shard, s.unapplied, s.epoch, s.lastVersion); err != nil {
			return nil, err
		}
	}
	page, err := s.reader.ReadPage(int(request.PageSize))
	s.pageIndex++
	encoded := s.makePage(s.reader.RemovalStart, page.HasMore)
	encoded.Size = uint64(page.Size)
	for index := range page.Pieces {
		*encoded.KeyCount += uint64(page.Pieces[index].CountWrites())
		encoded.ByteCount += uint64(page.Pieces[index].CountWrittenBytes())
		for _, removed := range page.Pieces[index].Requests {
			if version := uint64(removed.Result.Version); version < cmp.Or(encoded.FirstReappliedVersion, encoded.FirstVersion) {
				encoded.FirstReappliedVersion = version
			}
		}
	}
	if !request.CountOnly {
		encoded.Pieces = page.EncodePieces()
	}
	return encoded, err
}

func (s *removalSession) makePage(start kv.RemovalStart, hasMore bool) *failoverpb.ChangePage {
	return &failoverpb.ChangePage{
		Shard: uint32(s.shard), FirstVersion: uint64(start.FirstVersion), FirstEpoch: uint64(start.FirstEpoch),
		LastCommandTime: start.LastCommandTime, HasReapplication: start.HasReapplication, HasMore: hasMore, KeyCount: new(uint64(0)),
	}
}
