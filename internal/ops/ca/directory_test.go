package ca

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
)

func TestInterruptedCreationIsCompleted(t *testing.T) {
	for _, hasKey := range []bool{true, false} {
		directory, expiresAt := t.TempDir(), time.Now().Add(DefaultLifetime)
		cluster := &config.Cluster{Name: "payments", Security: config.Security{CertificateDirectory: directory}}
		keyPath := security.LocateFiles(directory, security.AuthorityName).Key
		require.ErrorContains(t, CreateMissingCertificates(cluster, expiresAt.Add(authorityLifetime)), "after its authority")
		if !hasKey {
			require.NoError(t, os.Remove(keyPath))
		}
		require.NoError(t, CreateMissingCertificates(cluster, expiresAt))
		require.True(t, HasCertificate(directory, config.DefaultIdentity))
		created, err := ListCertificates(directory)
		require.NoError(t, err)
		require.Len(t, created, 2)

		// A complete authority whose key is kept elsewhere is never replaced.
		require.NoError(t, os.Remove(keyPath))
		require.ErrorIs(t, CreateMissingCertificates(cluster, expiresAt), os.ErrNotExist)
		remaining, err := ListCertificates(directory)
		require.NoError(t, err)
		require.Equal(t, created, remaining)
	}
}

func TestMarkerOfFailedCreationReplacesNoAuthorityInUse(t *testing.T) {
	directory, expiresAt := t.TempDir(), time.Now().Add(DefaultLifetime)
	cluster := &config.Cluster{Name: "payments", Security: config.Security{CertificateDirectory: directory}}
	require.ErrorContains(t, CreateMissingCertificates(cluster, expiresAt.Add(authorityLifetime)), "after its authority")
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueCertificate("ledger", security.RoleWrite, nil, expiresAt))
	expected, err := ListCertificates(directory)
	require.NoError(t, err)

	require.NoError(t, os.Remove(security.LocateFiles(directory, security.AuthorityName).Key))
	require.ErrorIs(t, CreateMissingCertificates(cluster, expiresAt), os.ErrNotExist)
	actual, err := ListCertificates(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMarkerOfFailedCreationReplacesNoCopiedAuthority(t *testing.T) {
	directory, expiresAt := t.TempDir(), time.Now().Add(DefaultLifetime)
	cluster := &config.Cluster{Name: "payments", Security: config.Security{CertificateDirectory: directory}}
	require.ErrorContains(t, CreateMissingCertificates(cluster, expiresAt.Add(authorityLifetime)), "after its authority")
	original, err := CreateAuthority(t.TempDir(), cluster.Name)
	require.NoError(t, err)
	files, expected := security.LocateFiles(directory, security.AuthorityName), encodeCertificate(original.certificate.Raw)
	require.NoError(t, os.Remove(files.Key))
	require.NoError(t, os.WriteFile(files.Authority, expected, 0o600))

	require.ErrorIs(t, CreateMissingCertificates(cluster, expiresAt), os.ErrNotExist)
	actual, err := os.ReadFile(files.Authority)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
