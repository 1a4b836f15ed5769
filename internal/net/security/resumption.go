package security

import "crypto/tls"

// maxSessionCount exceeds the number of addresses that one server dials.
const maxSessionCount = 4096

// resumptionState lets two servers reconnect without signing or verifying certificates. When a link heals, every
// node reconnects to every node of the other site at once.
//
// It belongs to one reading of the TLS files, so a change of the certificate or of the authorities on either side
// forces a full handshake. A resumed handshake still exchanges new keys, refuses an expired certificate, and runs
// VerifyConnection with the chain of the full one.
type resumptionState struct {
	// ticketKeys is used only to encrypt tickets, with keys that crypto/tls generates and rotates in memory.
	ticketKeys *tls.Config
	// sessions is nil in a client, whose owner could combine the configuration with another certificate.
	sessions tls.ClientSessionCache
}

func newResumptionState(isServer bool) resumptionState {
	state := resumptionState{ticketKeys: &tls.Config{}}
	if isServer {
		state.sessions = tls.NewLRUClientSessionCache(maxSessionCount)
	}
	return state
}

// addressSessionCache stores the session of one address. The key of crypto/tls is the host, which servers can share.
type addressSessionCache struct {
	sessions tls.ClientSessionCache
	address  string
}

func (c addressSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.sessions.Get(c.address)
}

// Put ignores the nil with which crypto/tls discards a session after a failed handshake, because handshakes time out
// during an outage. A server that cannot use a ticket falls back to a full handshake.
func (c addressSessionCache) Put(_ string, session *tls.ClientSessionState) {
	if session != nil {
		c.sessions.Put(c.address, session)
	}
}
