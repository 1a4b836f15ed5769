package ca

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/storage/atomicfile"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// Summary describes one certificate of a certificate directory.
type Summary struct {
	// Name is the file's name without its extension, or the common name of an authority.
	Name        string        `json:"name"`
	Role        security.Role `json:"role"`
	IsAuthority bool          `json:"is_authority"`
	Issuer      string        `json:"issuer"`
	ExpiresAt   time.Time     `json:"expires_at"`
	Hosts       []string      `json:"hosts"`
	Prefixes    []string      `json:"prefixes"`
	// NeedsSignedReports is that of security.Identity.
	NeedsSignedReports bool `json:"needs_signed_reports"`
}

// ListCertificates describes the trusted authorities and every identity in directory.
func ListCertificates(directory string) ([]Summary, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var summaries []Summary
	for _, entry := range entries {
		name, isCertificate := strings.CutSuffix(entry.Name(), ".crt")
		if !isCertificate {
			continue
		}
		certificates, err := readCertificates(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		if name == security.AuthorityName {
			for _, root := range certificates {
				summaries = append(summaries, Summary{Name: root.Subject.CommonName, IsAuthority: true, ExpiresAt: root.NotAfter})
			}
			continue
		}
		leaf := certificates[0]
		identity, err := security.ParseIdentity(leaf)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Name(), err)
		}
		summary := Summary{Name: name, Role: identity.Role, Issuer: leaf.Issuer.CommonName, ExpiresAt: leaf.NotAfter, Hosts: leaf.DNSNames}
		summary.NeedsSignedReports = identity.NeedsSignedReports
		summary.Prefixes = identity.Prefixes
		for _, ip := range leaf.IPAddresses {
			summary.Hosts = append(summary.Hosts, ip.String())
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// readCertificates returns at least one certificate, or an error.
func readCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var der []byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		der = append(der, block.Bytes...)
	}
	certificates, err := x509.ParseCertificates(der)
	if err == nil && len(certificates) == 0 {
		err = errors.New("no PEM certificate")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}

// HasCertificate reports whether directory holds a certificate for name.
func HasCertificate(directory, name string) bool {
	_, err := os.Lstat(security.LocateFiles(directory, name).Certificate)
	return !errors.Is(err, os.ErrNotExist)
}

// OpenClusterAuthority is OpenAuthority for the certificate directory of cluster.
func OpenClusterAuthority(cluster *config.Cluster) (*Authority, error) {
	authority, err := OpenAuthority(cluster.Security.CertificateDirectory)
	if err == nil && authority.GetClusterName() != cluster.Name {
		return nil, fmt.Errorf("the authority in %s belongs to cluster=%q, expected %q", authority.directory, authority.GetClusterName(), cluster.Name)
	}
	return authority, err
}

// CreateMissingCertificates gives cluster an authority and a certificate for each server process, unless
// they exist. A new authority also gets the default operator identity.
func CreateMissingCertificates(cluster *config.Cluster, expiresAt time.Time) error {
	directory := cluster.Security.CertificateDirectory
	if cluster.FindServer(config.DefaultIdentity) != nil {
		return fmt.Errorf("node name=%q is reserved for the operator's certificate", config.DefaultIdentity)
	}
	if err := createFirstAuthority(cluster, expiresAt); err != nil {
		return err
	}
	authority, err := OpenClusterAuthority(cluster)
	if err != nil {
		return err
	}
	for _, node := range cluster.ListServers() {
		if !HasCertificate(directory, node.Name) || node.Name == security.AuthorityName {
			if err := authority.IssueCertificate(node.Name, getRole(cluster, node), node.ListHosts(), expiresAt); err != nil {
				return err
			}
		}
	}
	return nil
}

// incompleteMarkerName is the file that exists from before the first authority until after the first operator certificate.
// It contains the common name of that authority.
const incompleteMarkerName = ".incomplete"

// createFirstAuthority creates the authority and the operator identity, unless a run has completed that.
func createFirstAuthority(cluster *config.Cluster, expiresAt time.Time) error {
	directory := cluster.Security.CertificateDirectory
	markerPath := filepath.Join(directory, incompleteMarkerName)
	hasAuthority := HasCertificate(directory, security.AuthorityName)
	if !hasAuthority {
		if err := cmp.Or(os.MkdirAll(directory, 0o755), atomicfile.Write(markerPath, []byte(generateAuthorityName()), 0o644)); err != nil {
			return err
		}
	}
	commonName, err := os.ReadFile(markerPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if hasAuthority {
		summaries, err := ListCertificates(directory)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(summaries, func(summary Summary) bool { return summary.Name != string(commonName) }) {
			// The marker has outlived its run: its authority is in use, or another one has replaced it.
			return cmp.Or(os.Remove(markerPath), disk.SyncPath(directory))
		}
	}
	authority, err := OpenClusterAuthority(cluster)
	if errors.Is(err, os.ErrNotExist) { // An authority whose key was never written has signed nothing.
		if err := os.RemoveAll(security.LocateFiles(directory, security.AuthorityName).Authority); err != nil {
			return err
		}
		authority, err = createNamedAuthority(directory, cluster.Name, string(commonName))
	}
	if err != nil {
		return err
	}
	if err := authority.IssueCertificate(config.DefaultIdentity, security.RoleOperator, nil, expiresAt); err != nil {
		return err
	}
	return cmp.Or(os.Remove(markerPath), disk.SyncPath(directory))
}

func getRole(cluster *config.Cluster, server *config.Node) security.Role {
	if server == cluster.Arbiter {
		return security.RoleArbiter
	}
	return security.RoleNode
}

// LoadNode reads the credentials of node from the certificate directory. It returns nil if cluster does not use TLS.
func LoadNode(cluster *config.Cluster, node *config.Node, logger *slog.Logger) (*security.Credentials, error) {
	if cluster.Security.CertificateDirectory == "" {
		return nil, nil
	}
	files := security.LocateFiles(cluster.Security.CertificateDirectory, node.Name)
	return security.LoadServer(files, getRole(cluster, node), cluster.Name, node.ListHosts(), logger)
}
