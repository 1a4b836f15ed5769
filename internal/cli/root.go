// Package cli implements the twinkv command. Results go to stdout and diagnostics to stderr, and each
// class of failure has its own exit code. Each file adds one command group with registerCommand.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const configVariable = "TWINKV_CONFIG"

// globalFlags holds the flags that every command accepts. They are valid once a command runs.
type globalFlags struct {
	configPath  string
	endpoints   []string
	output      outputFormat
	dialTimeout time.Duration
	security    securityFlags
	environment Environment
	// commandPath names the running command, such as "twinkv dr recover".
	commandPath string
	// outputError is the first failure to print the result of work that is done.
	outputError error
	// hasCoordinator is set once a failover.Coordinator exists. It takes a canceled call for an absent node.
	hasCoordinator bool
}

// commandConstructor builds one top-level command.
type commandConstructor func(*globalFlags) *cobra.Command

var commandConstructors []commandConstructor

// registerCommand adds top-level commands. Call it from an init function.
func registerCommand(constructors ...commandConstructor) {
	commandConstructors = append(commandConstructors, constructors...)
}

// RunCommand executes one command line and returns its exit code.
func RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return systemEnvironment.RunCommand(ctx, arguments, stdin, stdout, stderr)
}

// RunCommand executes one command line in e and returns its exit code.
func (e Environment) RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	globals := &globalFlags{output: outputTable, environment: e}
	root := newRootCommand(globals)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	trackExecution(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err != nil && ctx.Err() != nil && globals.hasCoordinator {
		err = fmt.Errorf("%w\nThe command was interrupted: it may have taken effect, and nodes that did not answer may be healthy. Run it again unchanged", err)
	}
	if globals.outputError != nil && err == nil {
		err = attachExitCode(exitOutputFailed, fmt.Errorf("the command succeeded, but its result was not printed: %w", globals.outputError))
	} else if globals.outputError != nil {
		err = fmt.Errorf("%w\nthe result was not printed: %w", err, globals.outputError)
	}
	if err == nil {
		return exitSuccess
	}
	_, _ = fmt.Fprintln(stderr, "twinkv:", escapeControls(err.Error()))
	if !started {
		_, _ = fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

func newRootCommand(globals *globalFlags) *cobra.Command {
	root := &cobra.Command{
		Use:              "twinkv",
		Short:            "A sharded key-value store for exactly two data centers",
		SilenceErrors:    true,
		SilenceUsage:     true,
		PersistentPreRun: func(command *cobra.Command, _ []string) { globals.commandPath = command.CommandPath() },
	}
	flags := root.PersistentFlags()
	flags.StringVar(&globals.configPath, "config", os.Getenv(configVariable), "cluster file or client.toml (environment: "+configVariable+")")
	flags.StringSliceVar(&globals.endpoints, "endpoints", nil, "gRPC host:port of storage nodes, separated by commas; overrides --config")
	flags.VarP(&globals.output, "output", "o", "output format: table or json")
	flags.DurationVar(&globals.dialTimeout, "dial-timeout", 5*time.Second, "timeout for reaching any endpoint")
	globals.security.addFlags(flags)
	for _, construct := range commandConstructors {
		root.AddCommand(construct(globals))
	}
	return root
}

// trackExecution sets *started when a command's RunE begins, so that every earlier failure counts as a
// usage error. It also makes command groups reject unknown subcommands, for which cobra prints help.
func trackExecution(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := validateFlags(command.Flags()); err != nil {
				return err
			}
			*started = true
			return run(command, arguments)
		}
	} else if command.HasParent() && !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		trackExecution(child, started)
	}
}

// validateFlags refuses a --dial-timeout that has already expired, and empty values. An unset shell variable
// would otherwise select the default, such as the cluster of TWINKV_CONFIG for --endpoints.
func validateFlags(flags *pflag.FlagSet) (err error) {
	if timeout, _ := flags.GetDuration("dial-timeout"); timeout <= 0 { // Every command inherits the flag.
		return fmt.Errorf("--dial-timeout=%s: must be positive", timeout)
	}
	flags.Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		isEmpty := flag.Value.String() == "" || isList && len(list.GetSlice()) == 0
		// An empty --config overrides TWINKV_CONFIG, and an empty --cursor selects the first page.
		if isEmpty && flag.Name != "config" && flag.Name != "cursor" {
			err = fmt.Errorf("--%s: must not be empty", flag.Name)
		}
	})
	return err
}

// getConfigPath returns --config or TWINKV_CONFIG.
func (g *globalFlags) getConfigPath() (string, error) {
	if g.configPath == "" {
		return "", newUsageError("--config or %s is required", configVariable)
	}
	return g.configPath, nil
}
