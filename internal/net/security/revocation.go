package security

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

// RefusalObserver learns of a connection that a server has refused or closed, although its certificate is authentic.
type RefusalObserver func(identity Identity, remoteAddress net.Addr, reason error)

// revocationState is safe for concurrent use.
type revocationState struct {
	names    sync.Map
	observer atomic.Pointer[RefusalObserver]
}

// RevokeNames makes the servers with c refuse every certificate with one of names, for the life of the process. They close its
// connections within revalidationInterval. It does nothing for nil Credentials.
func (c *Credentials) RevokeNames(names []string) {
	for index := 0; c != nil && index < len(names); index++ {
		c.revocation.names.Store(names[index], nil)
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

func (c *Credentials) checkRevocation(identity Identity, remoteAddress net.Addr) error {
	if _, isRevoked := c.revocation.names.Load(identity.Name); !isRevoked {
		return nil
	}
	err := fmt.Errorf("certificate name=%q is revoked", identity.Name)
	c.reportRefusal(identity, remoteAddress, err)
	return err
}

func (c *Credentials) reportRefusal(identity Identity, remoteAddress net.Addr, reason error) {
	if observer := c.revocation.observer.Load(); observer != nil {
		(*observer)(identity, remoteAddress, reason)
	}
}
