package access

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/requestid"
	"github.com/puvela/twinkv/internal/net/security"
)

// The operations on keys. Any other is named by its gRPC method or its HTTP path.
const (
	OperationGet   = "get"
	OperationWrite = "write"
	OperationScan  = "scan"
	OperationFeed  = "feed"
	// OperationConnect is the refusal of a whole connection.
	OperationConnect = "connect"
)

// Guard checks and records the requests of one caller. It is safe for concurrent use. Nil is the Guard of a caller without TLS,
// which permits everything and records nothing.
type Guard struct {
	identity   security.Identity
	account    *account
	remoteHost string
}

// NewGuard takes a caller whose handshake has succeeded.
func (l *Log) NewGuard(caller security.Caller, remoteAddress string) *Guard {
	if caller.IsAnonymous() {
		return nil
	}
	identity, _ := caller.GetIdentity() // The zero value has no role.
	return &Guard{identity: identity, account: l.getAccount(identity), remoteHost: getHost(remoteAddress)}
}

// ContextKey is the key of a request's *Guard in its context.
type ContextKey struct{}

// GetGuard returns that of the request with ctx.
func GetGuard(ctx context.Context) *Guard {
	guard, _ := ctx.Value(ContextKey{}).(*Guard)
	return guard
}

// GetName returns that of the caller's certificate, or "" without TLS.
func (g *Guard) GetName() string {
	if g == nil {
		return ""
	}
	return g.identity.Name
}

// CheckRole returns a security.ErrForbidden, and records it, unless the caller's role includes required.
func (g *Guard) CheckRole(operation string, required security.Role) error {
	if g == nil {
		return nil
	}
	return g.recordRefusal(operation, nil, cmp.Or(g.checkRevocation(), g.identity.CheckRole(required)))
}

// checkRevocation covers the time until the caller's connection is closed, and the requests that have waited since before.
func (g *Guard) checkRevocation() error {
	if g.account.isRevoked.Load() {
		return security.MakeRevocationError(g.identity.Name)
	}
	return nil
}

// CheckKey is CheckRole for a key that an OperationGet or an OperationWrite names, also in a condition.
func (g *Guard) CheckKey(operation string, key []byte) error {
	if g == nil {
		return nil
	}
	return g.recordRefusal(operation, nil, g.checkCoverage(key))
}

// HasPrefixes reports whether the caller is limited to some keys.
func (g *Guard) HasPrefixes() bool { return g != nil && len(g.identity.Prefixes) > 0 }

// CheckRequestID is CheckKey for the ID of a write. A shard has one set of IDs, so that a retry with another certificate applies
// once too. A caller with prefixes must therefore keep to IDs that no other caller will choose.
func (g *Guard) CheckRequestID(id []byte) error {
	if g == nil || len(id) == 0 || g.identity.CoversPrefix(id) || requestid.HasRandomForm(id) {
		return nil
	}
	return g.recordRefusal(OperationWrite, nil, fmt.Errorf("%w: a request ID of certificate name=%q must be a random UUID, or start with one of prefixes=%q",
		security.ErrForbidden, g.identity.Name, g.identity.Prefixes))
}

// CheckWrite is CheckKey for all writes and conditions of c, and CheckRequestID.
func (g *Guard) CheckWrite(c *command.Command) error {
	if !g.HasPrefixes() {
		return g.CheckKey(OperationWrite, nil)
	}
	err := g.CheckRequestID(c.RequestID)
	for index := 0; index < len(c.Writes) && err == nil; index++ {
		err = g.CheckKey(OperationWrite, c.Writes[index].Key)
	}
	for index := 0; index < len(c.Conditions) && err == nil; index++ {
		err = g.CheckKey(OperationWrite, c.Conditions[index].Key)
	}
	return err
}

// CheckPrefix is CheckKey for an operation that can return any key with prefix.
func (g *Guard) CheckPrefix(operation string, prefix []byte) error {
	if g == nil {
		return nil
	}
	return g.recordRefusal(operation, prefix, g.checkCoverage(prefix))
}

func (g *Guard) checkCoverage(prefix []byte) error {
	if g.identity.CoversPrefix(prefix) {
		return g.checkRevocation()
	}
	return fmt.Errorf("%w: certificate name=%q covers only the keys with prefixes=%q", security.ErrForbidden, g.identity.Name, g.identity.Prefixes)
}

func (g *Guard) recordRefusal(operation string, prefix []byte, reason error) error {
	if reason != nil {
		g.account.addEvent(event{operation: operation, prefix: truncatePrefix(prefix), remoteHost: g.remoteHost, isRefused: true},
			Counts{RequestCount: 1}, reason)
	}
	return reason
}

// CanRead reports whether a response may show key.
func (g *Guard) CanRead(key []byte) bool {
	return g == nil || g.identity.CheckRole(security.RoleRead) == nil && g.identity.CoversPrefix(key)
}

// CanReadAnyKeyWith reports whether CanRead holds for some key with prefix.
func (g *Guard) CanReadAnyKeyWith(prefix []byte) bool {
	return g.CanRead(prefix) || slices.ContainsFunc(g.identity.Prefixes, func(own string) bool { return bytes.HasPrefix([]byte(own), prefix) })
}

// RecordScan takes one page. snapshot is its token, or empty for the current keys.
func (g *Guard) RecordScan(prefix []byte, snapshot string, counts Counts) {
	if g != nil {
		g.account.addEvent(event{operation: OperationScan, prefix: truncatePrefix(prefix), snapshot: snapshot, remoteHost: g.remoteHost}, counts, nil)
	}
}

// RecordFeed takes one page of the change feed.
func (g *Guard) RecordFeed(prefix []byte, counts Counts) {
	if g != nil {
		g.account.addEvent(event{operation: OperationFeed, prefix: truncatePrefix(prefix), remoteHost: g.remoteHost}, counts, nil)
	}
}

// RecordCall takes a permitted operation other than a get, a write or a scan, or a further part of its response.
func (g *Guard) RecordCall(operation string, counts Counts) {
	if g != nil {
		g.account.addEvent(event{operation: operation, remoteHost: g.remoteHost}, counts, nil)
	}
}

// AddTotals counts permitted gets and writes, whatever their result.
func (g *Guard) AddTotals(getCount, writeCount int) {
	if g != nil && getCount+writeCount > 0 {
		g.account.addTotals(getCount, writeCount)
	}
}
