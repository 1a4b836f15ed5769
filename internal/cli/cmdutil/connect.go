package cmdutil

import (
	"cmp"
	"context"

	"github.com/spf13/pflag"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// securityFlags override the [security] table of the configuration file.
type securityFlags struct {
	files          security.Files
	identity       string
	allowPlaintext bool
}

func (s *securityFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.identity, "identity", "", "name of the client certificate in the certificate_directory of --config")
	flags.StringVar(&s.files.Authority, "cacert", "", "PEM file of the trusted authorities")
	flags.StringVar(&s.files.Certificate, "cert", "", "PEM file of the client certificate")
	flags.StringVar(&s.files.Key, "key", "", "PEM file of the client's private key")
	flags.BoolVar(&s.allowPlaintext, "allow-plaintext", false, "connect without TLS to addresses other than loopback")
}

// ResolveEndpoints returns the addresses and credentials of the configuration file, as the flags override them.
func (g *Globals) ResolveEndpoints() (endpoints rpc.Endpoints, err error) {
	file := &config.Client{}
	if g.ConfigPath != "" {
		if file, err = config.LoadClient(g.ConfigPath); err != nil {
			return endpoints, AttachExitCode(ExitUsage, err)
		}
	}
	if len(g.endpoints) > 0 {
		file.Endpoints = g.endpoints
	}
	if len(file.Endpoints) == 0 {
		return endpoints, NewUsageError("--endpoints, --config or %s is required", ConfigVariable)
	}
	if overrides := g.security.files; file.Security.CertificateDirectory == "" {
		if g.security.identity != "" {
			return endpoints, NewUsageError("--identity=%s needs a --config file with security.certificate_directory", g.security.identity)
		}
		if overrides != (security.Files{}) && (overrides.Authority == "" || overrides.Certificate == "" || overrides.Key == "") {
			return endpoints, NewUsageError("--cacert, --cert and --key are required together")
		}
	}
	file.Identity = cmp.Or(g.security.identity, file.Identity)
	file.Security.AllowPlaintext = file.Security.AllowPlaintext || g.security.allowPlaintext
	if endpoints, err = rpc.LoadEndpoints(file, g.security.files); err == nil {
		err = endpoints.Validate()
	}
	if err != nil {
		return endpoints, AttachExitCode(ExitUsage, err)
	}
	resolve.Default.Preload(g.context, endpoints.Addresses) // A slow name server must not use up --dial-timeout.
	endpoints.DialOptions = g.Environment.DialOptions
	return endpoints, nil
}

// ConnectClient returns a key-value client. The caller closes it.
func (g *Globals) ConnectClient(ctx context.Context) (*client.Client, error) {
	return g.ConnectClientWithOptions(ctx, client.Options{})
}

// ConnectClientWithOptions is ConnectClient with options other than Endpoints.
func (g *Globals) ConnectClientWithOptions(ctx context.Context, options client.Options) (*client.Client, error) {
	endpoints, err := g.ResolveEndpoints()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.DialTimeout)
	defer cancel()
	options.Endpoints, options.GetTLSConfig, options.AllowPlaintext = endpoints.Addresses, endpoints.TLS, endpoints.AllowPlaintext
	options.ConnectTimeout = g.DialTimeout
	connected, err := g.Environment.ConnectClient(ctx, options)
	if client.GetCode(err) == client.CodeForbidden {
		return nil, err
	}
	if err != nil {
		return nil, AttachExitCode(ExitUnreachable, err)
	}
	return connected, nil
}
