package cli

import (
	"context"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

func init() { drSubcommands = append(drSubcommands, newResumeWritesCommand) }

func newResumeWritesCommand(globals *globalFlags) *cobra.Command {
	resumeWrites := func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.UpdateSettings(ctx, &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(false)}})
	}
	return &cobra.Command{
		Use: "resume-writes", Short: "Accept client writes after 'dr promote --hold-writes'", Args: cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runOperation(globals, command, resumeWrites) },
		PostRun: makeStepPrinter(globals, makeStepAfterResume),
	}
}
