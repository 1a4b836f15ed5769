package stream

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/security"
)

// sessionGuard applies an access.Guard to the requests of one connection. Only observeResponse may run on another goroutine
// than the reading one.
type sessionGuard struct {
	guard    *access.Guard
	identity security.Identity
	mayWrite bool
	// getCount and writeCount are not yet in the totals, which all connections of an identity share.
	getCount, writeCount int
	// isRemoved is the result of isRemovedNode for checkedTopology.
	checkedTopology *topology.Topology
	isRemoved       bool

	// scanCount is the size of scans, so that other responses need no lock.
	scanCount atomic.Int64
	mutex     sync.Mutex // Guards scans.
	// scans has the unanswered scans and reads of the feed by their tags.
	scans map[uint64]command.Query
}

func (g *sessionGuard) open(log *access.Log, connection net.Conn) {
	caller := security.GetConnectionCaller(connection)
	g.guard, g.mayWrite = log.NewGuard(caller, connection.RemoteAddr().String()), caller.CheckRole(security.RoleWrite) == nil
	g.identity, _ = caller.GetIdentity() // It is zero without TLS.
}

// isRemovedNode reports whether the caller is a node that current has removed. Such a node may not know that, and may have missed
// the revocation of the certificates whose requests it forwards.
func (g *sessionGuard) isRemovedNode(current *topology.Topology) bool {
	if g.identity.Role == security.RoleNode && current != g.checkedTopology {
		g.checkedTopology, g.isRemoved = current, slices.Contains(current.ListRemovedNames(), g.identity.Name)
	}
	return g.isRemoved
}

func (g *sessionGuard) checkWriteRole() error {
	if g.mayWrite {
		return nil
	}
	return g.guard.CheckRole(access.OperationWrite, security.RoleWrite)
}

// admitRequest takes a valid request. decoded is its Command, if it has one.
func (g *sessionGuard) admitRequest(request *command.Request, decoded *command.Command) (err error) {
	switch query := &request.Query; {
	case g.guard == nil:
	case request.Command != nil:
		if err = g.guard.CheckWrite(decoded); err == nil {
			g.writeCount++
		}
	case query.Kind == command.QueryGet:
		if err = g.guard.CheckKey(access.OperationGet, query.Key); err == nil {
			g.getCount++
		}
	case query.Kind == command.QueryScan:
		if err = g.guard.CheckPrefix(access.OperationScan, query.Key); err == nil {
			g.addScan(request.Tag, query)
		}
	case query.Kind == command.QueryFeedRead:
		if err = g.guard.CheckPrefix(access.OperationFeed, query.Key); err == nil {
			err = g.admitFeedRead(request)
		}
	case query.Kind == command.QueryFeedBounds:
		err = g.guard.CheckPrefix(access.OperationFeed, query.Key)
	case query.Kind != command.QueryCreateSnapshot && query.Kind != command.QueryFindSnapshot:
		err = g.guard.CheckPrefix("unknown", nil)
	}
	return err
}

// admitFeedRead removes the request IDs for a caller with prefixes, because an ID can name another key, or be a secret of its writer.
func (g *sessionGuard) admitFeedRead(request *command.Request) error {
	if g.guard.HasPrefixes() {
		read, err := feed.DecodeReadRequest(&request.Query)
		if err != nil {
			return err
		}
		read.OmitsRequestIDs = true
		request.Query = read.MakeQuery()
	}
	g.addScan(request.Tag, &request.Query)
	return nil
}

// addScan records the request at once, so that a caller that repeats a tag cannot hide a prefix.
func (g *sessionGuard) addScan(tag uint64, query *command.Query) {
	g.recordScan(query, access.Counts{RequestCount: 1})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.scans == nil {
		g.scans = map[uint64]command.Query{}
	}
	g.scans[tag] = *query
	g.scanCount.Store(int64(len(g.scans)))
}

func (g *sessionGuard) observeResponse(tag uint64, keyCount int, byteCount int64) {
	if g.scanCount.Load() == 0 {
		return
	}
	g.mutex.Lock()
	query, isScan := g.scans[tag]
	delete(g.scans, tag)
	g.scanCount.Store(int64(len(g.scans)))
	g.mutex.Unlock()
	if isScan && keyCount > 0 {
		g.recordScan(&query, access.Counts{KeyCount: int64(keyCount), ByteCount: byteCount})
	}
}

func (g *sessionGuard) recordScan(query *command.Query, counts access.Counts) {
	if query.Kind == command.QueryFeedRead { // Its page is one item, whatever the number of keys.
		g.guard.RecordFeed(query.Key, access.Counts{RequestCount: counts.RequestCount, ByteCount: counts.ByteCount})
		return
	}
	var snapshot string
	if query.Snapshot != nil {
		snapshot = query.Snapshot.String()
	}
	g.guard.RecordScan(query.Key, snapshot, counts)
}

func (g *sessionGuard) flushTotals() {
	g.guard.AddTotals(g.getCount, g.writeCount)
	g.getCount, g.writeCount = 0, 0
}
