package security

import (
	"crypto/tls"
	"crypto/x509"
)

// GetLocalCaller returns this process as the servers see it. source must come from Credentials.GetConfigSource.
func (source ConfigSource) GetLocalCaller() Caller {
	if source == nil {
		return Caller{}
	}
	return Caller{&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{source().Certificates[0].Leaf}}}}
}
