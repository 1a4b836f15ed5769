package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// AuthorityName is the base name of the authority's files.
	AuthorityName = "ca"
	// reloadInterval is the least time between two reads of the files.
	reloadInterval = time.Second
)

// Files are the paths of one identity's PEM files.
type Files struct {
	// Authority holds every trusted root certificate, and any revocation lists.
	Authority   string
	Certificate string
	Key         string
}

// LocateFiles returns the files of the identity called name in a certificate directory.
func LocateFiles(directory, name string) Files {
	return Files{
		Authority:   filepath.Join(directory, AuthorityName+".crt"),
		Certificate: filepath.Join(directory, name+".crt"),
		Key:         filepath.Join(directory, name+".key"),
	}
}

// material is one consistent reading of Files.
type material struct {
	contents    [3][]byte
	roots       *x509.CertPool
	revoked     revocationLists
	certificate tls.Certificate
	identity    Identity
	resumption  resumptionState
	// expiry is the result of verifyChain for certificate.
	expiry time.Time
}

// Credentials are an identity and the authorities that it trusts. They follow changes of their files,
// and keep the last valid contents meanwhile. Nil Credentials mean plaintext.
type Credentials struct {
	files  Files
	logger *slog.Logger
	// check is a further condition on the certificate of a server. It is nil in a client.
	check      func(*material) error
	revocation revocationState
	clients    clientExpiries

	mutex     sync.Mutex // Guards the fields below.
	current   *material
	checkedAt time.Time
	lastError string
}

// LoadClient reads the files of a client.
func LoadClient(files Files) (*Credentials, error) {
	return loadCredentials(&Credentials{files: files, logger: slog.New(slog.DiscardHandler)})
}

// LoadServer reads the files of a server process, whose certificate must cover each of hosts.
func LoadServer(files Files, role Role, clusterName string, hosts []string, logger *slog.Logger) (*Credentials, error) {
	return loadCredentials(&Credentials{files: files, logger: logger, check: func(loaded *material) error {
		if identity := loaded.identity; identity.Role != role || identity.ClusterName != clusterName {
			return fmt.Errorf("it has role=%s in cluster=%q, expected role=%s in cluster=%q", identity.Role, identity.ClusterName, role, clusterName)
		}
		for _, host := range hosts {
			if err := loaded.certificate.Leaf.VerifyHostname(host); err != nil {
				return err
			}
		}
		return nil
	}})
}

func loadCredentials(c *Credentials) (*Credentials, error) {
	if err := c.reloadFiles(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Credentials) reloadFiles() (err error) {
	c.checkedAt = time.Now()
	loaded := &material{}
	for i, path := range []string{c.files.Authority, c.files.Certificate, c.files.Key} {
		if loaded.contents[i], err = os.ReadFile(path); err != nil {
			return fmt.Errorf("read TLS file: %w", err)
		}
	}
	if c.current != nil && slices.EqualFunc(c.current.contents[:], loaded.contents[:], bytes.Equal) {
		return nil
	}
	if loaded.roots, err = parseAuthorities(loaded.contents[0]); err != nil {
		return fmt.Errorf("%s %w", c.files.Authority, err)
	}
	if loaded.revoked, err = parseRevocationLists(loaded.contents[0]); err != nil {
		return fmt.Errorf("%s %w", c.files.Authority, err)
	}
	if loaded.certificate, err = tls.X509KeyPair(loaded.contents[1], loaded.contents[2]); err != nil {
		return fmt.Errorf("load %s with %s: %w", c.files.Certificate, c.files.Key, err)
	}
	if err := c.validateCertificate(loaded); err != nil {
		return fmt.Errorf("certificate %s: %w", c.files.Certificate, err)
	}
	if c.current != nil {
		c.logger.Info("reloaded the TLS files", "certificate", c.files.Certificate, "expires_at", loaded.expiry)
	}
	loaded.resumption = newResumptionState(c.check != nil)
	c.current = loaded
	return nil
}

// parseAuthorities refuses a truncated or malformed certificate, which AppendCertsFromPEM would skip.
func parseAuthorities(contents []byte) (*x509.CertPool, error) {
	roots, validCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			roots.AddCert(certificate)
			validCount++
		}
	}
	marker := []byte("-----BEGIN CERTIFICATE-")
	count, lastLine := bytes.Count(contents, marker), contents[bytes.LastIndexByte(contents, '\n')+1:]
	if len(lastLine) > 0 && len(lastLine) < len(marker) && bytes.HasPrefix(marker, lastLine) {
		count++
	}
	if count > validCount {
		return nil, fmt.Errorf("holds %d PEM certificates, of which %d are truncated or malformed", count, count-validCount)
	}
	if validCount == 0 {
		return nil, errors.New("holds no PEM certificate")
	}
	return roots, nil
}

func (c *Credentials) validateCertificate(loaded *material) error {
	chain, err := x509.ParseCertificates(bytes.Join(loaded.certificate.Certificate, nil))
	if err != nil {
		return err
	}
	if loaded.expiry, err = verifyChain(chain, loaded.roots, x509.ExtKeyUsageClientAuth); err != nil {
		return err
	}
	if loaded.identity, err = ParseIdentity(chain[0]); err != nil || c.check == nil {
		return err
	}
	if err := c.check(loaded); err != nil {
		return err
	}
	if _, err := verifyChain(chain, loaded.roots, x509.ExtKeyUsageServerAuth); err != nil {
		return fmt.Errorf("a server needs the extended key usage serverAuth: %w", err)
	}
	return nil
}

// verifyChain checks the first certificate of chain for usage, with the others as intermediates. It returns when the last
// path to a root expires. A path expires with the first of its certificates, the root included.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) (expiry time.Time, err error) {
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	paths, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}})
	for _, path := range paths {
		if end := findChainExpiry(path); end.After(expiry) {
			expiry = end
		}
	}
	return expiry, err
}

func findChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func (c *Credentials) getMaterial() *material {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) < reloadInterval {
		return c.current
	}
	if err := c.reloadFiles(); err == nil {
		c.lastError = ""
	} else if err.Error() != c.lastError {
		c.lastError = err.Error()
		c.logger.Warn("keeping the previous TLS files", "error", err)
	}
	return c.current
}

// GetExpiry returns when the certificate in use, or an authority that it needs, expires.
func (c *Credentials) GetExpiry() time.Time { return c.getMaterial().expiry }

func (m *material) makeConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{m.certificate},
		RootCAs:                     m.roots,
		DynamicRecordSizingDisabled: true,
		ClientSessionCache:          m.resumption.sessions,
	}
}
