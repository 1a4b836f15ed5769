package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"time"
)

// revalidationInterval bounds how long a connection outlasts the validity of the remote certificate.
const revalidationInterval = 2 * time.Second

// revalidatedConn is the transport beneath a TLS connection, accepted or dialed. It closes itself once a new
// handshake would refuse the remote certificate. Each side must check for itself: the holder of a withdrawn
// certificate has no reason to close anything.
type revalidatedConn struct {
	*handshakeLimitedConn
	// getPolicy returns the authorities that are trusted now, which are the same pool until they change, and the further check of
	// a handshake, which covers the revoked names. That check may be nil.
	getPolicy func() (*x509.CertPool, func(tls.ConnectionState) error)
	// usage is what the remote certificate must be valid for.
	usage x509.ExtKeyUsage
	// onInvalid, if set, is called before an invalid connection is closed.
	onInvalid func(name string, err error)

	// The handshake sets these fields. Afterwards they belong to the function of timer.
	state tls.ConnectionState
	// checkedRoots is what the first verified chain of state was last verified against.
	checkedRoots *x509.CertPool

	mutex    sync.Mutex // Guards the fields below.
	timer    *time.Timer
	isClosed bool
	// invalidError is why the connection closed itself, or nil.
	invalidError error
}

// attachTo makes a handshake with config start the revalidation, if it passes config's own checks. roots are
// those that config verifies against.
func (c *revalidatedConn) attachTo(config *tls.Config, roots *x509.CertPool) {
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		c.endHandshake()
		if verifyConnection != nil {
			if err := verifyConnection(state); err != nil {
				return err
			}
		}
		// There is no chain if a client's own configuration replaces the standard verification.
		if len(state.VerifiedChains) > 0 {
			c.state, c.checkedRoots = state, roots
			c.scheduleRevalidation()
		}
		return nil
	}
}

func (c *revalidatedConn) scheduleRevalidation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.timer = time.AfterFunc(revalidationInterval, c.revalidateChain)
	}
}

func (c *revalidatedConn) revalidateChain() {
	roots, verifyConnection := c.getPolicy()
	chain, now := c.state.VerifiedChains[0], time.Now()
	hasExpired := func(certificate *x509.Certificate) bool { return now.After(certificate.NotAfter) }
	var err error
	if roots != c.checkedRoots || slices.ContainsFunc(chain, hasExpired) {
		c.checkedRoots = roots
		_, err = verifyChain(chain, roots, c.usage)
	}
	if err == nil && verifyConnection != nil {
		err = verifyConnection(c.state)
	}
	if err == nil {
		c.scheduleRevalidation()
		return
	}
	name := chain[0].Subject.CommonName
	if c.onInvalid != nil {
		c.onInvalid(name, err)
	}
	c.mutex.Lock()
	c.invalidError = fmt.Errorf("the certificate of name=%q is no longer valid: %w", name, err)
	c.mutex.Unlock()
	_ = c.Close()
}

// Read names the certificate as the cause if the connection has closed itself.
func (c *revalidatedConn) Read(buffer []byte) (int, error) {
	size, err := c.handshakeLimitedConn.Read(buffer)
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.invalidError != nil {
			return size, c.invalidError
		}
	}
	return size, err
}

func (c *revalidatedConn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	if c.timer != nil {
		c.timer.Stop()
	}
	c.mutex.Unlock()
	return c.handshakeLimitedConn.Close()
}
