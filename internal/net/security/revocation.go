package security

import (
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const updatePollInterval = 10 * time.Millisecond

// RefusalObserver learns of a connection that a server has refused or closed, although its certificate is authentic.
type RefusalObserver func(identity Identity, remoteAddress net.Addr, reason error)

// revocationState is safe for concurrent use.
type revocationState struct {
	// flags maps a name to its *atomic.Bool. Only the cluster's authority and its operators can add names.
	flags sync.Map
	// updated is closed at the end of the delay of DelayClients, and nil without one.
	updated  atomic.Pointer[chan struct{}]
	observer atomic.Pointer[RefusalObserver]
	// arbiterName is nil before SetArbiterName.
	arbiterName atomic.Pointer[string]
}

// RevokeNames makes the servers with c refuse every certificate with one of names, for the life of the process. They refuse its
// requests at once, and close its accepted and dialed connections within revalidationInterval. It does nothing for nil Credentials.
func (c *Credentials) RevokeNames(names []string) {
	for index := 0; c != nil && index < len(names); index++ {
		c.GetRevocationFlag(names[index]).Store(true)
	}
}

// GetRevocationFlag returns the value that RevokeNames sets for name. For nil Credentials it is never set.
func (c *Credentials) GetRevocationFlag(name string) *atomic.Bool {
	if c == nil {
		return new(atomic.Bool)
	}
	flag, _ := c.revocation.flags.LoadOrStore(name, new(atomic.Bool))
	return flag.(*atomic.Bool)
}

// SetArbiterName makes dialed connections accept RoleArbiter with name even if that is revoked, because an earlier release has let
// a cluster revoke the name of its arbiter and keep using it. It does nothing for nil Credentials.
func (c *Credentials) SetArbiterName(name string) {
	if c != nil {
		c.revocation.arbiterName.Store(&name)
	}
}

func (c *Credentials) isCurrentArbiter(identity Identity) bool {
	name := c.revocation.arbiterName.Load()
	return identity.Role == RoleArbiter && name != nil && *name == identity.Name
}

// MakeRevocationError returns the ErrForbidden of a revoked name.
func MakeRevocationError(name string) error {
	return fmt.Errorf("%w: certificate name=%q is revoked", ErrForbidden, name)
}

// DelayClients holds the gRPC and HTTP handshakes of the roles read, write and operator until isUpdated first reports that
// RevokeNames has had the current names, for at most timeout from now. It must precede the start of the listeners, and does
// nothing for nil Credentials.
func (c *Credentials) DelayClients(isUpdated func() bool, timeout time.Duration) {
	if c == nil {
		return
	}
	updated := make(chan struct{})
	c.revocation.updated.Store(&updated)
	go func() {
		defer close(updated)
		for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && !isUpdated(); {
			time.Sleep(updatePollInterval)
		}
	}()
}

func (c *Credentials) waitForRevocations(role Role) {
	if updated := c.revocation.updated.Load(); updated != nil && role != RoleNode && role != RoleMonitor {
		<-*updated
	}
}

// SetRefusalObserver replaces any earlier observer. It does nothing for nil Credentials.
func (c *Credentials) SetRefusalObserver(observer RefusalObserver) {
	if c != nil {
		c.revocation.observer.Store(&observer)
	}
}

// CheckConnectionRole is Caller.CheckRole for an accepted connection whose handshake has finished.
func (c *Credentials) CheckConnectionRole(conn net.Conn, required Role) error {
	caller := GetConnectionCaller(conn)
	err := caller.CheckRole(required)
	if err != nil {
		identity, _ := caller.GetIdentity() // The handshake has parsed it.
		c.reportRefusal(identity, conn.RemoteAddr(), err)
	}
	return err
}

func (c *Credentials) checkRevocation(identity Identity, chain []*x509.Certificate, remoteAddress net.Addr) error {
	err := c.getMaterial().revoked.checkChain(chain)
	if c.GetRevocationFlag(identity.Name).Load() {
		err = MakeRevocationError(identity.Name)
	}
	if err != nil {
		c.reportRefusal(identity, remoteAddress, err)
	}
	return err
}

func (c *Credentials) reportRefusal(identity Identity, remoteAddress net.Addr, reason error) {
	if observer := c.revocation.observer.Load(); observer != nil {
		(*observer)(identity, remoteAddress, reason)
	}
}
