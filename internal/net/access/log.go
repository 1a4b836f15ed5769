package access

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/net/security"
)

const (
	// Equal events within eventInterval share a line.
	eventInterval = time.Second
	// summaryInterval is that of the totals, and of the events beyond the budget.
	summaryInterval = 10 * time.Second
	// The budget of an identity is lineBurst lines at once, and lineRate a second from then on.
	lineBurst = 1000
	lineRate  = 1
	// These bound the size of a line.
	maxPrefixSize = 128
	maxReasonSize = 256
)

// Counts describe the events of one line.
type Counts struct {
	RequestCount int64
	// KeyCount and ByteCount describe the returned keys and their values.
	KeyCount, ByteCount int64
}

// event is what the events of one line share. operation must come from a bounded set.
type event struct {
	operation, prefix, snapshot, remoteHost string
	isRefused                               bool
}

type line struct {
	event
	Counts
	// reason is that of the first refusal.
	reason error
}

// Log is the access log of one process. It is safe for concurrent use, and idle without requests.
type Log struct {
	logger      *slog.Logger
	credentials *security.Credentials
	// accounts maps an accountKey to its *account. Only the cluster's authority can create further keys.
	accounts sync.Map
}

type accountKey struct {
	name string
	role security.Role
}

// NewLog returns a Log that writes to logger. Its guards refuse the names that credentials have revoked.
func NewLog(logger *slog.Logger, credentials *security.Credentials) *Log {
	return &Log{logger: logger, credentials: credentials}
}

// RecordRefusal takes a refusal that no Guard has made. The identity of a caller without TLS is the zero value.
func (l *Log) RecordRefusal(identity security.Identity, remoteAddress net.Addr, reason error) {
	refusal := event{operation: OperationConnect, remoteHost: getHost(remoteAddress.String()), isRefused: true}
	l.getAccount(identity).addEvent(refusal, Counts{RequestCount: 1}, reason)
}

// Flush writes all pending lines.
func (l *Log) Flush() {
	for _, value := range l.accounts.Range {
		value.(*account).writeEvents()
		value.(*account).writeSummary()
	}
}

func (l *Log) getAccount(identity security.Identity) *account {
	key := accountKey{identity.Name, identity.Role}
	found, isKnown := l.accounts.Load(key)
	if !isKnown {
		found, _ = l.accounts.LoadOrStore(key, &account{
			logger: l.logger.With("identity", key.name, "role", key.role), budget: rate.NewLimiter(lineRate, lineBurst),
			events: map[event]*line{}, mergedEvents: map[event]*line{}, isRevoked: l.credentials.GetRevocationFlag(key.name),
		})
	}
	return found.(*account)
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // A pipe has none.
	return host
}

func truncatePrefix(prefix []byte) string { return string(prefix[:min(len(prefix), maxPrefixSize)]) }

// account has the pending lines of one identity.
type account struct {
	logger               *slog.Logger
	getCount, writeCount atomic.Int64
	isSummaryScheduled   atomic.Bool
	isRevoked            *atomic.Bool
	// writeMutex is held during the output, so a blocked output holds few lines in memory.
	writeMutex sync.Mutex

	mutex  sync.Mutex // Guards the fields below.
	budget *rate.Limiter
	// The keys of mergedEvents have only an operation and isRefused.
	events, mergedEvents map[event]*line
}

func (a *account) addTotals(getCount, writeCount int) {
	a.getCount.Add(int64(getCount))
	a.writeCount.Add(int64(writeCount))
	a.scheduleSummary()
}

func (a *account) scheduleSummary() {
	if !a.isSummaryScheduled.Load() && !a.isSummaryScheduled.Swap(true) {
		time.AfterFunc(summaryInterval, a.writeSummary)
	}
}

func (a *account) addEvent(next event, counts Counts, reason error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pending := a.events[next]
	if pending == nil && len(a.events) < lineBurst && a.budget.Allow() {
		if len(a.events) == 0 {
			time.AfterFunc(eventInterval, a.writeEvents)
		}
		pending = &line{event: next, reason: reason}
		a.events[next] = pending
	} else if pending == nil {
		pending = a.mergeEvent(next, reason)
	}
	pending.Counts = Counts{pending.RequestCount + counts.RequestCount, pending.KeyCount + counts.KeyCount, pending.ByteCount + counts.ByteCount}
}

// mergeEvent returns a line that has only what all its events share.
func (a *account) mergeEvent(next event, reason error) *line {
	key := event{operation: next.operation, isRefused: next.isRefused}
	merged := a.mergedEvents[key]
	if merged == nil {
		merged = &line{event: next, reason: reason}
		a.mergedEvents[key] = merged
		a.scheduleSummary()
	}
	size := 0
	for size < min(len(merged.prefix), len(next.prefix)) && merged.prefix[size] == next.prefix[size] {
		size++
	}
	merged.prefix = merged.prefix[:size]
	if merged.snapshot != next.snapshot {
		merged.snapshot = ""
	}
	if merged.remoteHost != next.remoteHost {
		merged.remoteHost = ""
	}
	return merged
}

func (a *account) takeLines(lines map[event]*line) []*line {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer clear(lines)
	return slices.SortedFunc(maps.Values(lines), func(x, y *line) int {
		return cmp.Or(cmp.Compare(x.operation, y.operation), cmp.Compare(x.prefix, y.prefix))
	})
}

func (a *account) writeEvents() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	for _, next := range a.takeLines(a.events) {
		a.writeLine(next, false)
	}
}

func (a *account) writeSummary() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.isSummaryScheduled.Store(false)
	for _, next := range a.takeLines(a.mergedEvents) {
		a.writeLine(next, true)
	}
	if getCount, writeCount := a.getCount.Swap(0), a.writeCount.Swap(0); getCount+writeCount > 0 {
		a.logger.Info("access", "operation", "totals", "outcome", "permitted", "get_count", getCount, "write_count", writeCount)
	}
}

func (a *account) writeLine(next *line, isMerged bool) {
	level, attributes := slog.LevelInfo, []any{"outcome", "permitted", "key_count", next.KeyCount, "byte_count", next.ByteCount}
	if next.isRefused {
		reason := next.reason.Error()
		level, attributes = slog.LevelWarn, []any{"outcome", "refused", "reason", reason[:min(len(reason), maxReasonSize)]}
	}
	if next.operation == OperationScan || next.operation == OperationFeed {
		attributes = append(attributes, "prefix", next.prefix, "snapshot", next.snapshot)
	}
	a.logger.With("operation", next.operation, "request_count", next.RequestCount, "remote_host", next.remoteHost, "merged", isMerged).
		Log(context.Background(), level, "access", attributes...)
}
