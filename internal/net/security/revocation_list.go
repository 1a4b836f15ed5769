package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

const revocationListType = "X509 CRL"

// certificateID has the encoded name of an issuer, and the decimal serial number of one of its certificates.
type certificateID struct{ issuer, serialNumber string }

// revocationLists has the entries of the lists in Files.Authority. That file is trusted, so their signatures need no check, and a
// list stays in force after its next update is due.
type revocationLists map[certificateID]bool

func parseRevocationLists(contents []byte) (revocationLists, error) {
	entries, listCount := revocationLists{}, 0
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != revocationListType {
			continue
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("holds a revocation list that is malformed or not of version 2: %w", err)
		}
		for _, entry := range list.RevokedCertificateEntries {
			entries[certificateID{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
		listCount++
	}
	if count := bytes.Count(contents, []byte("-----BEGIN "+revocationListType)); count > listCount {
		return nil, fmt.Errorf("holds %d revocation lists, of which %d are truncated", count, count-listCount)
	}
	return entries, nil
}

// checkChain returns an ErrForbidden if a list has the first certificate of chain or one of its intermediates.
func (l revocationLists) checkChain(chain []*x509.Certificate) error {
	for index := 0; len(l) > 0 && index < len(chain); index++ {
		if certificate := chain[index]; l[certificateID{string(certificate.RawIssuer), certificate.SerialNumber.String()}] {
			return fmt.Errorf("%w: a revocation list has the certificate with name=%q and serial_number=%x",
				ErrForbidden, certificate.Subject.CommonName, certificate.SerialNumber)
		}
	}
	return nil
}
