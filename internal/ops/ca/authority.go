// Package ca is the certificate authority of a cluster, and manages its certificate directory.
package ca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
)

const (
	// DefaultLifetime is the validity of a node or client certificate.
	DefaultLifetime   = 365 * 24 * time.Hour
	authorityLifetime = 10 * DefaultLifetime
	// backdating lets a machine with a slow clock accept a new certificate.
	backdating = time.Hour
)

// Authority issues the certificates of one cluster into a certificate directory.
type Authority struct {
	directory   string
	certificate *x509.Certificate
	key         crypto.Signer
}

// CreateAuthority generates a new signing key in directory. The authorities that the directory already
// trusts remain trusted until RetireOthers.
func CreateAuthority(directory, clusterName string) (*Authority, error) {
	return createNamedAuthority(directory, clusterName, generateAuthorityName())
}

func generateAuthorityName() string { return "twinkv authority " + rand.Text()[:8] }

func createNamedAuthority(directory, clusterName, commonName string) (*Authority, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	files := security.LocateFiles(directory, security.AuthorityName)
	trusted, err := os.ReadFile(files.Authority)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: commonName, Organization: []string{clusterName}},
		NotAfter: time.Now().Add(authorityLifetime), NotBefore: time.Now().Add(-backdating),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificatePEM, keyPEM, err := generateKeyPair(template, nil)
	if err != nil {
		return nil, err
	}
	// The certificate goes first: if the key is then not written, the previous key still signs.
	if err := atomicfile.Write(files.Authority, append(certificatePEM, trusted...), 0o644); err != nil {
		return nil, err
	}
	if err := atomicfile.Write(files.Key, keyPEM, 0o600); err != nil {
		return nil, err
	}
	return OpenAuthority(directory)
}

// OpenAuthority reads the signing key in directory, and its certificate among the trusted ones.
func OpenAuthority(directory string) (*Authority, error) {
	files := security.LocateFiles(directory, security.AuthorityName)
	keyPEM, err := os.ReadFile(files.Key)
	if err != nil {
		return nil, fmt.Errorf("read the authority's key: %w", err)
	}
	trusted, err := readCertificates(files.Authority)
	if err != nil {
		return nil, err
	}
	for _, certificate := range trusted {
		if pair, err := tls.X509KeyPair(encodeCertificate(certificate.Raw), keyPEM); err == nil && len(certificate.Subject.Organization) == 1 {
			return &Authority{directory: directory, certificate: certificate, key: pair.PrivateKey.(crypto.Signer)}, nil
		}
	}
	return nil, fmt.Errorf("no cluster authority in %s matches %s", files.Authority, files.Key)
}

// GetClusterName returns the cluster whose certificates the Authority issues.
func (a *Authority) GetClusterName() string { return a.certificate.Subject.Organization[0] }

// IssueCertificate writes a new key and certificate for name, replacing any that exist. hosts are the
// DNS names and IP addresses of a node. Without prefixes, role covers all keys.
func (a *Authority) IssueCertificate(name string, role security.Role, hosts []string, expiresAt time.Time, prefixes ...string) error {
	return a.IssueIdentity(security.Identity{Name: name, Role: role, Prefixes: prefixes}, hosts, expiresAt)
}

// IssueIdentity is IssueCertificate for all attributes of identity except its ClusterName.
func (a *Authority) IssueIdentity(identity security.Identity, hosts []string, expiresAt time.Time) error {
	name, role := identity.Name, identity.Role
	identity.ClusterName = a.GetClusterName()
	if err := identity.ValidatePrefixes(); err != nil {
		return err
	}
	if strings.EqualFold(name, security.AuthorityName) {
		return fmt.Errorf("name=%q is reserved for the authority", name)
	}
	if expiresAt.After(a.certificate.NotAfter) {
		return fmt.Errorf("the certificate would expire at %s, after its authority at %s", expiresAt.Format(time.DateOnly), a.certificate.NotAfter.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		Subject:  identity.MakeSubject(),
		NotAfter: expiresAt, NotBefore: time.Now().Add(-backdating), BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == security.RoleNode || role == security.RoleArbiter {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificatePEM, keyPEM, err := generateKeyPair(template, a)
	if err != nil {
		return err
	}
	files := security.LocateFiles(a.directory, name)
	if err := atomicfile.Write(files.Key, keyPEM, 0o600); err != nil {
		return err
	}
	return atomicfile.Write(files.Certificate, certificatePEM, 0o644)
}

// RetireOthers stops trusting every other authority. It refuses while a certificate in the directory
// still depends on one.
func (a *Authority) RetireOthers() error {
	summaries, err := ListCertificates(a.directory)
	if err != nil {
		return err
	}
	var dependents []string
	for _, summary := range summaries {
		if !summary.IsAuthority && summary.Issuer != a.certificate.Subject.CommonName {
			dependents = append(dependents, summary.Name)
		}
	}
	if len(dependents) > 0 {
		return fmt.Errorf("an earlier authority issued the certificates of %s; rotate or delete them first", strings.Join(dependents, ", "))
	}
	return atomicfile.Write(security.LocateFiles(a.directory, security.AuthorityName).Authority, encodeCertificate(a.certificate.Raw), 0o644)
}

// generateKeyPair signs template with issuer, or with the new key if issuer is nil.
func generateKeyPair(template *x509.Certificate, issuer *Authority) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
