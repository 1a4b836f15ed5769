package cmdutil

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/config"
)

const ConfigVariable = "TWINKV_CONFIG"

// Globals holds the flags that every command accepts. They are valid once a command runs.
type Globals struct {
	ConfigPath  string
	endpoints   []string
	Output      outputFormat
	DialTimeout time.Duration
	security    securityFlags
	Environment Environment
	// commandPath names the running command, such as "twinkv dr recover".
	commandPath string
	// context is that of the running command.
	context context.Context
	// OutputError is the first failure to print the result of work that is done.
	OutputError error
	// HasCoordinator is set once a failover.Coordinator exists. It takes a canceled call for an absent node.
	HasCoordinator bool
}

// GetConfigPath returns --config or TWINKV_CONFIG.
func (g *Globals) GetConfigPath() (string, error) {
	if g.ConfigPath == "" {
		return "", NewUsageError("--config or %s is required", ConfigVariable)
	}
	return g.ConfigPath, nil
}

// LoadClusterFile reads the file of --config, for a command that cannot use a client file.
func (g *Globals) LoadClusterFile() (cluster *config.Cluster, path string, err error) {
	path, err = g.GetConfigPath()
	if err != nil {
		return nil, "", err
	}
	cluster, err = config.Load(path)
	if err != nil {
		return nil, "", AttachExitCode(ExitUsage, err)
	}
	return cluster, path, nil
}

// BindRoot adds the flags to root, which sets them before a command runs.
func (g *Globals) BindRoot(root *cobra.Command) {
	g.Output = OutputTable
	root.PersistentPreRun = func(command *cobra.Command, _ []string) {
		g.commandPath, g.context = command.CommandPath(), command.Context()
	}
	flags := root.PersistentFlags()
	flags.StringVar(&g.ConfigPath, "config", os.Getenv(ConfigVariable), "cluster file or client.toml (environment: "+ConfigVariable+")")
	flags.StringSliceVar(&g.endpoints, "endpoints", nil, "gRPC host:port of storage nodes, separated by commas; overrides --config")
	flags.VarP(&g.Output, "output", "o", "output format: table or json")
	flags.DurationVar(&g.DialTimeout, "dial-timeout", 5*time.Second, "timeout for reaching any endpoint")
	g.security.addFlags(flags)
}
