package client

import (
	"crypto/tls"

	"github.com/puvela/twinkv/internal/net/clientfile"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// LoadOptions reads the endpoints and the security settings of a client.toml or a cluster file.
func LoadOptions(path string) (Options, error) {
	file, err := clientfile.Load(path)
	if err != nil {
		return Options{}, newError(CodeInvalid, err.Error())
	}
	endpoints, err := rpc.LoadEndpoints(file, security.Files{})
	if err != nil {
		return Options{}, newError(CodeInvalid, err.Error())
	}
	return Options{Endpoints: endpoints.Addresses, GetTLSConfig: endpoints.TLS, AllowPlaintext: endpoints.AllowPlaintext}, nil
}

// LoadTLS returns a value for Options.GetTLSConfig that reads the three PEM files again when they change.
func LoadTLS(authorityPath, certificatePath, keyPath string) (func() *tls.Config, error) {
	credentials, err := security.LoadClient(security.Files{Authority: authorityPath, Certificate: certificatePath, Key: keyPath})
	if err != nil {
		return nil, newError(CodeInvalid, err.Error())
	}
	return credentials.GetConfigSource(), nil
}
