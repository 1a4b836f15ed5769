package access

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/security"
)

// The operations on keys. Any other is named by its gRPC method or its HTTP path.
const (
	OperationGet   = "get"
	OperationWrite = "write"
	OperationScan  = "scan"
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

// CheckRole returns a security.ErrForbidden, and records it, unless the caller's role includes required.
func (g *Guard) CheckRole(operation string, required security.Role) error {
	if g == nil {
		return nil
	}
	return g.recordRefusal(operation, nil, g.identity.CheckRole(required))
}

// CheckKey is CheckRole for a key that an OperationGet or an OperationWrite names, also in a condition.
func (g *Guard) CheckKey(operation string, key []byte) error {
	if g == nil || g.identity.CoversPrefix(key) {
		return nil
	}
	return g.recordRefusal(operation, nil, g.makePrefixError())
}

// CheckWrite is CheckKey for all writes and conditions of c.
func (g *Guard) CheckWrite(c *command.Command) (err error) {
	if g == nil || len(g.identity.Prefixes) == 0 {
		return nil
	}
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
	if g == nil || g.identity.CoversPrefix(prefix) {
		return nil
	}
	return g.recordRefusal(operation, prefix, g.makePrefixError())
}

func (g *Guard) makePrefixError() error {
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
