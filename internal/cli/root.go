// Package cli implements the twinkv command. Results go to stdout and diagnostics to stderr, and each
// class of failure has its own exit code. This package has the commands that run and administer servers. Its
// subpackages have the other groups, and package cmdutil has what they share.
package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/backup"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/cli/dev"
	"github.com/puvela/twinkv/internal/cli/dr"
	"github.com/puvela/twinkv/internal/cli/keys"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Environment is where a command line runs.
type Environment cmdutil.Environment

// systemEnvironment uses sockets and files.
var systemEnvironment = Environment{ConnectClient: client.Connect, FindSources: offline.FindSources}

// RunCommand executes one command line and returns its exit code.
func RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return systemEnvironment.RunCommand(ctx, arguments, stdin, stdout, stderr)
}

// RunCommand executes one command line in e and returns its exit code.
func (e Environment) RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	globals := &cmdutil.Globals{Environment: cmdutil.Environment(e)}
	root := newRootCommand(globals)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	trackExecution(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err != nil && ctx.Err() != nil && globals.HasCoordinator {
		err = fmt.Errorf("%w\nThe command was interrupted: it may have taken effect, and nodes that did not answer may be healthy. Run it again unchanged", err)
	}
	if globals.OutputError != nil && err == nil {
		err = cmdutil.AttachExitCode(cmdutil.ExitOutputFailed, fmt.Errorf("the command succeeded, but its result was not printed: %w", globals.OutputError))
	} else if globals.OutputError != nil {
		err = fmt.Errorf("%w\nthe result was not printed: %w", err, globals.OutputError)
	}
	if err == nil {
		return cmdutil.ExitSuccess
	}
	_, _ = fmt.Fprintln(stderr, "twinkv:", cmdutil.EscapeControls(err.Error()))
	if !started {
		_, _ = fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return cmdutil.ExitUsage
	}
	return cmdutil.GetExitCode(err)
}

func newRootCommand(globals *cmdutil.Globals) *cobra.Command {
	root := &cobra.Command{
		Use:           "twinkv",
		Short:         "A sharded key-value store for exactly two data centers",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	globals.BindRoot(root)
	root.AddCommand(
		newArbiterCommand(globals),
		newCertCommand(globals),
		newConfigCommand(globals),
		newControllerCommand(globals),
		newHistoryCommand(globals),
		newInspectCommand(globals),
		newMaintenanceCommand(globals),
		newNodeCommand(globals),
		newProxyCommand(globals),
		newSalvageCommand(globals),
		newSettingsCommand(globals),
		newShardCommand(globals),
		newStatusCommand(globals),
		newTopCommand(globals),
		newUpgradeCommand(globals),
		newVerifyCommand(globals),
		newVersionCommand(globals),
		dr.NewCommand(globals),
	)
	root.AddCommand(slices.Concat(backup.NewCommands(globals), dev.NewCommands(globals), keys.NewCommands(globals))...)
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
