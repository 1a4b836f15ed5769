package cmdutil

import (
	"fmt"
	"os"
	"os/user"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/ops/adminclient"
)

// AddDataLossFlag adds the typed confirmation that overrides a refusal to abandon data.
func AddDataLossFlag(command *cobra.Command, confirmation *string, action string) {
	command.Flags().StringVar(confirmation, "confirm-data-loss", "", "the cluster's name, to "+action)
}

func DescribeLocalUser() string {
	name := fmt.Sprint("uid ", os.Getuid())
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	host, _ := os.Hostname() // The user name alone is still useful.
	return QuoteUnprintable(name + "@" + host)
}

// AddWaitFlag adds --no-wait, and returns a function that returns nil instead of its argument if it is set.
func AddWaitFlag(command *cobra.Command) func(adminclient.Condition) *adminclient.Condition {
	noWait := command.Flags().Bool("no-wait", false, "return once the controller has accepted the request")
	return func(condition adminclient.Condition) *adminclient.Condition {
		if *noWait {
			return nil
		}
		return &condition
	}
}
