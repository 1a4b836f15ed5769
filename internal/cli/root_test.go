package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

// A word that a user means as a subcommand must not run the command before it.
func TestCommandsRefuseGuessedSubcommands(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		takesArguments := command.Use != command.Name() && command.Use[len(command.Name())+1] != '-'
		if command.Runnable() && (!takesArguments || command.Name() == "backup") {
			for _, word := range []string{"list", "status", "help", "Show"} {
				assert.Error(t, command.ValidateArgs([]string{word}), "%s %s", command.CommandPath(), word)
			}
		}
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	root := newRootCommand(&cmdutil.Globals{})
	for _, command := range root.Commands() {
		checkCommand(command)
	}
	backupCommand, _, err := root.Find([]string{"backup"})
	require.NoError(t, err)
	for _, path := range []string{"full", "incremental", "latest", "./list"} {
		assert.NoError(t, backupCommand.ValidateArgs([]string{path}))
	}
}
