package cli

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/tomltable"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

// certAction changes the certificate directory of cluster. New certificates expire at expiresAt.
type certAction func(cluster *config.Cluster, arguments []string, expiresAt time.Time) error

func newCertCommand(globals *cmdutil.Globals) *cobra.Command {
	var lifetime time.Duration
	var issued security.Identity
	var allowsUnsignedReports bool
	command := &cobra.Command{
		Use: "cert", Short: "Create and rotate the certificates of the cluster file's certificate_directory",
		Long: "Create and rotate the certificates of the cluster file's certificate_directory.\n\n" +
			"Except for revoke, these commands only write files. Running processes load changed files within a few seconds.",
	}
	command.PersistentFlags().DurationVar(&lifetime, "lifetime", ca.DefaultLifetime, "validity of new node and client certificates")
	addSubcommand := func(use, summary string, arguments cobra.PositionalArgs, action certAction) *cobra.Command {
		subcommand := &cobra.Command{Use: use, Short: summary, Args: arguments, RunE: func(command *cobra.Command, arguments []string) error {
			return runCertAction(command, globals, lifetime, action, arguments)
		}}
		command.AddCommand(subcommand)
		return subcommand
	}
	addSubcommand("create", "Create the authority, an operator certificate and the node certificates that are missing", cobra.NoArgs,
		func(cluster *config.Cluster, _ []string, expiresAt time.Time) error {
			return ca.CreateMissingCertificates(cluster, expiresAt)
		})
	issue := addSubcommand("issue NAME --role ROLE [--prefix PREFIX]...", "Issue a client certificate", cobra.ExactArgs(1),
		func(cluster *config.Cluster, arguments []string, expiresAt time.Time) error {
			issued.Name, issued.NeedsSignedReports = arguments[0], issued.Role == security.RoleWrite && !allowsUnsignedReports
			return issueClientCertificate(cluster, issued, expiresAt)
		})
	issue.Flags().BoolVar(&allowsUnsignedReports, "unsigned-reports", false,
		"for a Go program or proxy of cluster version 5 or earlier: accept the state IDs that it reports without a node's signature")
	issue.Flags().StringVar((*string)(&issued.Role), "role", "", "monitor, read, write or operator")
	issue.Flags().StringArrayVar(&issued.Prefixes, "prefix", nil, "limit the role read or write to the keys with this prefix; repeatable (default: all keys)")
	command.AddCommand(newCertRevokeCommand(globals))
	addSubcommand("rotate [NAME...]", "Replace the keys and certificates of the named identities, or of all", cobra.ArbitraryArgs, rotateCertificates)
	addSubcommand("rotate-ca", "Create a new authority, and keep trusting the earlier ones", cobra.NoArgs, rotateAuthority)
	addSubcommand("retire-ca", "Stop trusting every authority but the newest", cobra.NoArgs, retireAuthorities)
	addSubcommand("list", "List the certificates with their roles and expiry dates", cobra.NoArgs, nil)
	return command
}

// runCertAction runs action, unless it is nil, and lists the certificates.
func runCertAction(command *cobra.Command, globals *cmdutil.Globals, lifetime time.Duration, action certAction, arguments []string) error {
	if lifetime <= 0 {
		return cmdutil.NewUsageError("--lifetime=%s: must be positive", lifetime)
	}
	cluster, path, err := globals.LoadClusterFile()
	if err != nil {
		return err
	}
	if cluster.Security.CertificateDirectory == "" {
		return cmdutil.NewUsageError("%s does not set security.certificate_directory", path)
	}
	if action != nil {
		if err := action(cluster, arguments, time.Now().Add(lifetime)); err != nil {
			return err
		}
	}
	summaries, err := ca.ListCertificates(cluster.Security.CertificateDirectory)
	if err != nil && action != nil { // The files have changed, so only the result is missing.
		globals.OutputError = err
		return nil
	}
	if err != nil {
		return err
	}
	return globals.PrintResult(command, summaries, func(t *cmdutil.Table) {
		t.AddRow("NAME", "ROLE", "EXPIRES", "ISSUER", "HOSTS", "PREFIXES")
		for _, summary := range summaries {
			if summary.IsAuthority {
				summary.Role = "authority"
			}
			t.AddRow(summary.Name, summary.Role, summary.ExpiresAt.Format(time.RFC3339), summary.Issuer, strings.Join(summary.Hosts, ","),
				strings.Join(summary.Prefixes, " "))
		}
	})
}

func issueClientCertificate(cluster *config.Cluster, issued security.Identity, expiresAt time.Time) error {
	name, role := issued.Name, issued.Role
	if !slices.Contains([]security.Role{security.RoleMonitor, security.RoleRead, security.RoleWrite, security.RoleOperator}, role) {
		return cmdutil.NewUsageError("--role=%q: expected monitor, read, write or operator", role)
	}
	if err := issued.ValidatePrefixes(); err != nil {
		return cmdutil.NewUsageError("--prefix: %w", err)
	}
	if err := tomltable.ValidateName(name); err != nil {
		return cmdutil.NewUsageError("NAME=%q: %v", name, err)
	}
	if cluster.FindServer(name) != nil || ca.HasCertificate(cluster.Security.CertificateDirectory, name) {
		return cmdutil.NewUsageError("NAME=%q is in use; `twinkv cert rotate` replaces a certificate", name)
	}
	authority, err := ca.OpenClusterAuthority(cluster)
	if err != nil {
		return err
	}
	return authority.IssueIdentity(issued, nil, expiresAt)
}

func rotateCertificates(cluster *config.Cluster, names []string, expiresAt time.Time) error {
	authority, err := ca.OpenClusterAuthority(cluster)
	if err != nil {
		return err
	}
	summaries, err := ca.ListCertificates(cluster.Security.CertificateDirectory)
	if err != nil {
		return err
	}
	summaries = slices.DeleteFunc(summaries, func(summary ca.Summary) bool {
		return summary.IsAuthority || len(names) > 0 && !slices.Contains(names, summary.Name)
	})
	for _, name := range names {
		if !slices.ContainsFunc(summaries, func(summary ca.Summary) bool { return summary.Name == name }) {
			return cmdutil.NewUsageError("NAME=%q has no node or client certificate in %s", name, cluster.Security.CertificateDirectory)
		}
	}
	for _, summary := range summaries {
		if node := cluster.FindServer(summary.Name); node != nil && len(summary.Hosts) > 0 {
			summary.Hosts = node.ListHosts()
		}
		identity := security.Identity{Name: summary.Name, Role: summary.Role, Prefixes: summary.Prefixes, NeedsSignedReports: summary.NeedsSignedReports}
		if err := authority.IssueIdentity(identity, summary.Hosts, expiresAt); err != nil {
			return err
		}
	}
	return nil
}

func rotateAuthority(cluster *config.Cluster, _ []string, _ time.Time) error {
	// The earlier key need not exist: losing it is one reason to rotate.
	_, err := ca.CreateAuthority(cluster.Security.CertificateDirectory, cluster.Name)
	return err
}

func retireAuthorities(cluster *config.Cluster, _ []string, _ time.Time) error {
	authority, err := ca.OpenClusterAuthority(cluster)
	if err != nil {
		return err
	}
	return authority.RetireOthers()
}
