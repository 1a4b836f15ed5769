package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
)

func newCertRevokeCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "revoke NAME", Short: "Make the running cluster refuse every certificate with a name, permanently", Args: cobra.ExactArgs(1),
		Long: "Revoke needs an operator's certificate and a controller leader, but not the revoked certificate. It succeeds once every\n" +
			"storage node and the arbiter have the revocation, and is safe to repeat. Issue the replacement with another name.",
		RunE: func(command *cobra.Command, arguments []string) error {
			response, lackingNodes, err := globals.MakeAdminClient().RevokeName(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if len(lackingNodes) > 0 {
				return fmt.Errorf("name=%q is revoked, but these nodes have not confirmed it: %s\nThey learn it when they reach a controller leader. "+
					"If their site is promoted before that, run this command again", arguments[0], cmdutil.FormatList(lackingNodes))
			}
			return cmdutil.FinishOperation(globals, command, response, nil)
		},
	}
}
