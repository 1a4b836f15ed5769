package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

const (
	// minFaultTolerantCount is the number of controllers that keeps a quorum after one failure, and the
	// number of storage nodes that leaves a site somewhere to rebuild a replica.
	minFaultTolerantCount = 3
	expiryWarningPeriod   = 30 * 24 * time.Hour
)

// configReport is the output of config check.
type configReport struct {
	Path        string              `json:"path"`
	IsValid     bool                `json:"valid"`
	Summary     string              `json:"summary"`
	Diagnostics []config.Diagnostic `json:"mistakes"`
	Warnings    []string            `json:"warnings"`
}

func newConfigCommand(globals *cmdutil.Globals) *cobra.Command {
	var name string
	check := &cobra.Command{
		Use: "check [FILE]", Short: "Report every mistake in a cluster file or a client file", Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				globals.ConfigPath = arguments[0]
			}
			path, err := globals.GetConfigPath()
			if err != nil {
				return err
			}
			report := &configReport{Path: path, Diagnostics: []config.Diagnostic{}, Warnings: []string{}}
			checkErr := report.checkFile(name)
			if invalid, isInvalid := errors.AsType[*config.Error](checkErr); isInvalid {
				report.Diagnostics = invalid.Diagnostics
			} else if checkErr != nil {
				return cmdutil.AttachExitCode(cmdutil.ExitUsage, checkErr)
			}
			report.IsValid = checkErr == nil
			if err := globals.PrintResult(command, report, report.fillTable); err != nil || report.IsValid {
				return err
			}
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, checkErr)
		},
	}
	check.Flags().StringVar(&name, "name", "", "also check the TLS files of this storage node, controller or arbiter")
	command := &cobra.Command{Use: "config", Short: "Check configuration files"}
	command.AddCommand(check)
	return command
}

// fillTable omits the diagnostics, which the command's error lists.
func (r *configReport) fillTable(t *cmdutil.Table) {
	if r.IsValid {
		t.AddRow("Valid: " + r.Summary)
	}
	for _, warning := range r.Warnings {
		t.AddRow("Warning: " + warning)
	}
}

func (r *configReport) checkFile(name string) error {
	client, cluster, err := config.LoadAny(r.Path)
	if err != nil {
		return err
	}
	if cluster == nil {
		if name != "" {
			return fmt.Errorf("--name=%q: %s is a client file, expected the cluster file", name, r.Path)
		}
		r.Summary = fmt.Sprintf("client file with %d endpoints, %s", len(client.Endpoints), describeSecurity(client.Security))
		endpoints, err := rpc.LoadEndpoints(client, security.Files{})
		if err != nil {
			return err
		}
		return endpoints.Validate()
	}
	r.describeCluster(cluster)
	if name == "" {
		return nil
	}
	node := cluster.FindServer(name)
	if node == nil {
		return fmt.Errorf("--name=%q: %s has no [[node]] or [[controller]] of that name", name, r.Path)
	}
	credentials, err := ca.LoadNode(cluster, node, slog.New(slog.DiscardHandler))
	if credentials != nil && time.Until(credentials.GetExpiry()) < expiryWarningPeriod {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the certificate of %s, or its authority, expires at %s", name, credentials.GetExpiry().Format(time.RFC3339)))
	}
	return err
}

func (r *configReport) describeCluster(cluster *config.Cluster) {
	r.Summary = fmt.Sprintf("cluster %s with %d shards, %s", cluster.Name, cluster.ShardCount, describeSecurity(cluster.Security))
	for _, site := range []base.SiteID{cluster.PrimarySite, cluster.PrimarySite.GetOther()} {
		counts, siteName := map[topology.Role]int{}, cluster.SiteNames[site]
		for _, node := range cluster.Nodes {
			if node.Site == site {
				counts[node.Role]++
			}
		}
		r.Summary += fmt.Sprintf("; %s has %d storage nodes and %d controllers", siteName, counts[topology.RoleStorage], counts[topology.RoleController])
		if counts[topology.RoleController] < minFaultTolerantCount {
			r.Warnings = append(r.Warnings, fmt.Sprintf("site %s has fewer than %d controllers: while it is the primary, one controller failure stops mode changes",
				siteName, minFaultTolerantCount))
		}
		if counts[topology.RoleStorage] < minFaultTolerantCount {
			r.Warnings = append(r.Warnings, fmt.Sprintf("site %s has fewer than %d storage nodes: the replicas of a failed node cannot be rebuilt elsewhere",
				siteName, minFaultTolerantCount))
		}
	}
	if cluster.Security.AllowPlaintext {
		r.Warnings = append(r.Warnings, "security.allow_plaintext is set: anyone who can reach a port has every role")
	}
}

func describeSecurity(settings config.Security) string {
	if settings.CertificateDirectory == "" {
		return "no TLS"
	}
	return "mutual TLS"
}
