package security

import (
	"crypto/x509"
	"maps"
	"sync"
	"time"
)

const (
	// clientRetention is how long a server remembers a client after the end of its last connection.
	clientRetention = time.Hour
	// maxClientNameCount bounds the series of a metric.
	maxClientNameCount = 1000
)

type clientRecord struct{ expiry, seenAt time.Time }

// clientExpiries lets the monitoring of a server cover the certificates of applications, which export no metrics of their own.
type clientExpiries struct {
	mutex   sync.Mutex
	records map[string]clientRecord
}

// recordHandshake takes a verified chain, and ignores those of servers.
func (e *clientExpiries) recordHandshake(identity Identity, chain []*x509.Certificate) {
	if identity.Role == RoleNode || identity.Role == RoleArbiter {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.records == nil {
		e.records = map[string]clientRecord{}
	}
	if _, isKnown := e.records[identity.Name]; isKnown || len(e.records) < maxClientNameCount {
		e.records[identity.Name] = clientRecord{findChainExpiry(chain), time.Now()}
	}
}

// recordConnection keeps the expiry, because a connection can precede the renewal of its certificate.
func (e *clientExpiries) recordConnection(name string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if record, isKnown := e.records[name]; isKnown {
		e.records[name] = clientRecord{record.expiry, time.Now()}
	}
}

// GetClientExpiries returns, for the name of each client within clientRetention, when the certificate of its latest handshake expires.
func (c *Credentials) GetClientExpiries() map[string]time.Time {
	c.clients.mutex.Lock()
	defer c.clients.mutex.Unlock()
	maps.DeleteFunc(c.clients.records, func(_ string, record clientRecord) bool { return time.Since(record.seenAt) > clientRetention })
	expiries := make(map[string]time.Time, len(c.clients.records))
	for name, record := range c.clients.records {
		expiries[name] = record.expiry
	}
	return expiries
}
