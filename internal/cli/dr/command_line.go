package dr

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

// nextStep is a Bash command line that the operator can paste, and when to do so.
type nextStep struct{ description, commandLine string }

// printNextSteps writes a step and its alternatives to stderr, so that stdout holds only the result.
func printNextSteps(command *cobra.Command, steps ...nextStep) {
	label := "\nNext"
	for _, step := range steps {
		command.PrintErrf("%s: %s\n  %s\n", label, cmdutil.QuoteUnprintable(step.description), step.commandLine)
		label = "Or"
	}
}

// quoteWord uses the escapes of $'...' for a word with control characters, which must not reach the terminal.
func quoteWord(word string) string {
	if escaped := cmdutil.QuoteUnprintable(word); escaped != word {
		return "$'" + strings.ReplaceAll(escaped[1:len(escaped)-1], "'", `\x27`) + "'"
	}
	return shellescape.Quote(word)
}

// formatCommandLine returns the command line with arguments that reaches the same cluster as command, with the same
// program and credentials.
func formatCommandLine(command *cobra.Command, arguments ...string) string {
	connectionFlags := listChangedFlags(command, func(name string) bool { return isGlobalFlag(command, name) && name != "output" })
	words := slices.Concat(os.Args[:1], arguments, connectionFlags)
	for index, word := range words {
		words[index] = quoteWord(word)
	}
	return strings.Join(words, " ")
}

// formatWithoutDryRun returns the command line of command without --dry-run, and with addedFlags.
func formatWithoutDryRun(command *cobra.Command, addedFlags ...string) string {
	ownFlags := listChangedFlags(command, func(name string) bool { return !isGlobalFlag(command, name) && name != "dry-run" })
	path := strings.Fields(command.CommandPath())[1:]
	return formatCommandLine(command, slices.Concat(path, command.Flags().Args(), addedFlags, ownFlags)...)
}

func isGlobalFlag(command *cobra.Command, name string) bool {
	return command.Root().PersistentFlags().Lookup(name) != nil
}

// listChangedFlags returns the arguments that repeat the selected flags which the user has set.
func listChangedFlags(command *cobra.Command, isSelected func(name string) bool) (arguments []string) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		switch list, isList := flag.Value.(pflag.SliceValue); {
		case !isSelected(flag.Name):
		case isList:
			arguments = append(arguments, "--"+flag.Name, strings.Join(list.GetSlice(), ","))
		case flag.NoOptDefVal == "":
			arguments = append(arguments, "--"+flag.Name, flag.Value.String())
		case flag.Value.String() == flag.NoOptDefVal:
			arguments = append(arguments, "--"+flag.Name)
		default:
			arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return arguments
}
