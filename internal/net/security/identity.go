// Package security implements mutual TLS: certificates that are reloaded without a restart, and roles.
//
// A certificate's subject is its identity: the common name is the holder, the organizational unit is
// the role, and the organization is the cluster. Only node and arbiter certificates are valid for servers.
// Each side closes a connection once the other's certificate has expired or its authority is no longer trusted.
package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles.
const (
	// RoleRead may read keys, the status and metrics.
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
	RoleRead:     {RoleRead},
	RoleWrite:    {RoleRead, RoleWrite},
	RoleOperator: {RoleRead, RoleWrite, RoleOperator},
	RoleNode:     {RoleRead, RoleWrite, RoleNode},
	RoleArbiter:  {RoleArbiter},
}

// ErrForbidden means that a certificate lacks the required role.
var ErrForbidden = errors.New("permission denied")

// Identity is the subject of a certificate.
type Identity struct {
	Name        string `json:"name"`
	Role        Role   `json:"role"`
	ClusterName string `json:"cluster_name"`
}

// ParseIdentity reads the subject of certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.Organization) != 1 || len(subject.OrganizationalUnit) != 1 || includedRoles[Role(subject.OrganizationalUnit[0])] == nil {
		return Identity{}, fmt.Errorf("certificate subject=%q: expected one O, the cluster name, and one OU of read, write, operator, node or arbiter", subject)
	}
	return Identity{Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0]), ClusterName: subject.Organization[0]}, nil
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

func (c Caller) getIdentity() (Identity, error) {
	if len(c.state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the connection has no verified certificate")
	}
	return ParseIdentity(c.state.VerifiedChains[0][0])
}

// GetName returns the common name of the caller's certificate, or the empty string without TLS.
func (c Caller) GetName() string {
	if c.state == nil {
		return ""
	}
	identity, _ := c.getIdentity()
	return identity.Name
}

// CheckRole returns an ErrForbidden unless the caller's role includes required.
func (c Caller) CheckRole(required Role) error {
	if c.state == nil {
		return nil
	}
	identity, err := c.getIdentity()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	if !slices.Contains(includedRoles[identity.Role], required) {
		return fmt.Errorf("%w: certificate name=%q has role=%s, and this requires role=%s", ErrForbidden, identity.Name, identity.Role, required)
	}
	return nil
}

// IsHandshakeRejection reports whether err means that one side of a TLS handshake did not accept the other.
func IsHandshakeRejection(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	// crypto/tls reports a received alert as a net.OpError with this Op.
	operation, isOperation := errors.AsType[*net.OpError](err)
	return isUntrusted || isNotTLS || isOperation && operation.Op == "remote error"
}
