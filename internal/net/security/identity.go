// Package security implements mutual TLS: certificates that are reloaded without a restart, and roles.
//
// A certificate's subject is its identity: the common name is the holder, the organizational unit is
// the role, and the organization is the cluster. Each further unit "prefix:P" limits it to the keys that start with a P. Only
// node and arbiter certificates are valid for servers.
// Each side closes a connection once the other's certificate has expired or its authority is no longer trusted.
// A server also closes those of a revoked name, whichever side has dialed.
package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles.
const (
	// RoleMonitor may read the status, probes and metrics.
	RoleMonitor Role = "monitor"
	// RoleRead may also read keys.
	RoleRead Role = "read"
	// RoleWrite may also write keys.
	RoleWrite Role = "write"
	// RoleOperator may also change the cluster and profile its processes.
	RoleOperator Role = "operator"
	// RoleNode may use the peer protocol, and read and write keys to forward its clients' requests.
	RoleNode Role = "node"
	// RoleArbiter may request nothing, because the arbiter runs outside both sites.
	RoleArbiter Role = "arbiter"
)

var includedRoles = map[Role][]Role{
	RoleMonitor:  {RoleMonitor},
	RoleRead:     {RoleMonitor, RoleRead},
	RoleWrite:    {RoleMonitor, RoleRead, RoleWrite},
	RoleOperator: {RoleMonitor, RoleRead, RoleWrite, RoleOperator},
	RoleNode:     {RoleMonitor, RoleRead, RoleWrite, RoleNode},
	RoleArbiter:  {RoleArbiter},
}

// ErrForbidden means that a certificate lacks the required role.
var ErrForbidden = errors.New("permission denied")

// Identity is the subject of a certificate.
type Identity struct {
	Name        string `json:"name"`
	Role        Role   `json:"role"`
	ClusterName string `json:"cluster_name"`
	// Prefixes is empty if the role covers all keys.
	Prefixes []string `json:"prefixes"`
	// NeedsSignedReports makes the nodes ignore a state ID that the holder reports without a node's signature.
	NeedsSignedReports bool `json:"-"`
}

// signedReportsLocality marks Identity.NeedsSignedReports. A release without signatures ignores that attribute.
const signedReportsLocality = "signed-reports"

// prefixUnit starts an organizational unit with a prefix. A release without prefixes refuses a subject with a second unit.
const prefixUnit = "prefix:"

// The limits of Identity.Prefixes. Each request compares its keys with all of them.
const (
	maxPrefixCount = 64
	maxPrefixSize  = 256
)

// ParseIdentity reads the subject of certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := &certificate.Subject
	identity, roleCount := Identity{Name: subject.CommonName}, 0
	for _, unit := range subject.OrganizationalUnit {
		if prefix, isPrefix := strings.CutPrefix(unit, prefixUnit); isPrefix {
			identity.Prefixes = append(identity.Prefixes, prefix)
		} else {
			identity.Role, roleCount = Role(unit), roleCount+1
		}
	}
	if len(subject.Organization) != 1 || roleCount != 1 || includedRoles[identity.Role] == nil {
		return Identity{}, fmt.Errorf("certificate subject=%q: expected one O, the cluster name, and one OU of monitor, read, write, operator, node or arbiter", subject)
	}
	identity.ClusterName, identity.NeedsSignedReports = subject.Organization[0], slices.Contains(subject.Locality, signedReportsLocality)
	return identity, identity.ValidatePrefixes()
}

// MakeSubject is the inverse of ParseIdentity.
func (i Identity) MakeSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{string(i.Role)}, Organization: []string{i.ClusterName}}
	for _, prefix := range i.Prefixes {
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, prefixUnit+prefix)
	}
	if i.NeedsSignedReports {
		subject.Locality = []string{signedReportsLocality}
	}
	return subject
}

// ValidatePrefixes refuses prefixes with a role that can reach any key by other means.
func (i Identity) ValidatePrefixes() error {
	if len(i.Prefixes) > 0 && i.Role != RoleRead && i.Role != RoleWrite {
		return fmt.Errorf("role=%s cannot have a prefix, expected read or write", i.Role)
	}
	if len(i.Prefixes) > maxPrefixCount {
		return fmt.Errorf("prefix count=%d, expected at most %d", len(i.Prefixes), maxPrefixCount)
	}
	for _, prefix := range i.Prefixes {
		if prefix == "" || len(prefix) > maxPrefixSize || !utf8.ValidString(prefix) {
			return fmt.Errorf("prefix=%.64q, expected 1 to %d bytes of UTF-8", prefix, maxPrefixSize)
		}
	}
	return nil
}

// CheckRole returns an ErrForbidden unless i.Role includes required.
func (i Identity) CheckRole(required Role) error {
	if !slices.Contains(includedRoles[i.Role], required) {
		return fmt.Errorf("%w: certificate name=%q has role=%s, and this requires role=%s", ErrForbidden, i.Name, i.Role, required)
	}
	return nil
}

// CoversPrefix reports whether i.Prefixes include every key that starts with prefix.
func (i Identity) CoversPrefix(prefix []byte) bool {
	return len(i.Prefixes) == 0 || slices.ContainsFunc(i.Prefixes, func(own string) bool { return bytes.HasPrefix(prefix, []byte(own)) })
}

// Caller is the other side of a connection. Without TLS it is anonymous and may do everything, so a
// server that has Credentials must accept no plaintext connection.
type Caller struct{ state *tls.ConnectionState }

// GetHTTPCaller takes the TLS field of an http.Request.
func GetHTTPCaller(state *tls.ConnectionState) Caller { return Caller{state} }

// GetGRPCCaller takes the context of a gRPC call.
func GetGRPCCaller(ctx context.Context) Caller {
	if remote, found := peer.FromContext(ctx); found {
		if info, isEncrypted := remote.AuthInfo.(credentials.TLSInfo); isEncrypted {
			return Caller{new(info.State)} // A pointer into info would allocate for plaintext calls too.
		}
	}
	return Caller{}
}

// GetConnectionCaller takes a connection whose handshake has finished.
func GetConnectionCaller(conn net.Conn) Caller {
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		state := encrypted.ConnectionState()
		return Caller{&state}
	}
	return Caller{}
}

// IsAnonymous reports whether the connection has no TLS.
func (c Caller) IsAnonymous() bool { return c.state == nil }

// GetIdentity fails for an anonymous caller.
func (c Caller) GetIdentity() (Identity, error) {
	if c.state == nil || len(c.state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the connection has no verified certificate")
	}
	return ParseIdentity(c.state.VerifiedChains[0][0])
}

// GetName returns the common name of the caller's certificate, or the empty string without TLS.
func (c Caller) GetName() string {
	identity, _ := c.GetIdentity()
	return identity.Name
}

// CheckRole returns an ErrForbidden unless the caller's role includes required.
func (c Caller) CheckRole(required Role) error {
	if c.state == nil {
		return nil
	}
	identity, err := c.GetIdentity()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	return identity.CheckRole(required)
}

// IsHandshakeRejection reports whether err means that one side of a TLS handshake did not accept the other.
func IsHandshakeRejection(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isNotTLS || IsRefusalByPeer(err)
}

// IsRefusalByPeer reports whether err means that the other side of a TLS connection did not accept this one.
func IsRefusalByPeer(err error) bool {
	// crypto/tls reports a received alert as a net.OpError with this Op.
	operation, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && operation.Op == "remote error"
}
