package cmdutil

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/ops/agefile"
)

// The names of the flags for encrypted files.
const (
	EncryptFlag = "encrypt-to"
	DecryptFlag = "decrypt-with"
)

// AddEncryptFlag adds --encrypt-to, which sets *recipients before the command runs.
func AddEncryptFlag(command *cobra.Command, recipients *agefile.Recipients) {
	texts := command.Flags().StringSlice(EncryptFlag, nil, "encrypt in the age format, for this `RECIPIENT` of the form age1...; repeatable")
	command.PreRunE = chainPreRun(command, func() error {
		for _, text := range *texts {
			recipient, err := agefile.ParseRecipient(text)
			if err != nil {
				return fmt.Errorf("--%s: %w", EncryptFlag, err)
			}
			*recipients = append(*recipients, recipient)
		}
		return nil
	})
}

// AddDecryptFlag adds --decrypt-with, which sets *identities before the command runs.
func AddDecryptFlag(command *cobra.Command, identities *agefile.Identities) {
	paths := command.Flags().StringSlice(DecryptFlag, nil, "decrypt with the age identities in this `FILE`; repeatable")
	command.PreRunE = chainPreRun(command, func() error {
		for _, path := range *paths {
			loaded, err := agefile.LoadIdentities(path)
			if err != nil {
				return fmt.Errorf("--%s: %w", DecryptFlag, err)
			}
			*identities = append(*identities, loaded...)
		}
		return nil
	})
}

// chainPreRun returns a PreRunE that keeps the hook which command has now. Package cobra runs only one of PreRun and PreRunE.
func chainPreRun(command *cobra.Command, run func() error) func(*cobra.Command, []string) error {
	earlier, earlierWithError := command.PreRun, command.PreRunE
	return func(command *cobra.Command, arguments []string) error {
		if earlierWithError != nil {
			if err := earlierWithError(command, arguments); err != nil {
				return err
			}
		} else if earlier != nil {
			earlier(command, arguments)
		}
		return run()
	}
}
