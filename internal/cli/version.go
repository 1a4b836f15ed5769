package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/version"
)

// versionReport is the output of version. The Go toolchain records its fields when it links the binary.
type versionReport struct {
	Version string `json:"version"`
	// Commit is empty unless the binary was built in a Git checkout.
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// PeerFormatVersion is the latest format of frames, which equals MaxClusterVersion.
	PeerFormatVersion version.Version `json:"peer_format_version"`
	MinClusterVersion version.Version `json:"min_cluster_version"`
	MaxClusterVersion version.Version `json:"max_cluster_version"`
}

func readVersion() versionReport {
	supported := version.GetSupported()
	report := versionReport{
		Version: "(unknown)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		PeerFormatVersion: supported.Max, MinClusterVersion: supported.Min, MaxClusterVersion: supported.Max,
	}
	if info, found := debug.ReadBuildInfo(); found {
		report.Version = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				report.Commit = setting.Value
			}
		}
	}
	return report
}

func newVersionCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := readVersion()
			return globals.PrintResult(command, report, func(t *cmdutil.Table) {
				t.AddRow("Version", report.Version)
				if report.Commit != "" {
					t.AddRow("Commit", report.Commit)
				}
				t.AddRow("Built with", report.GoVersion+" for "+report.Platform)
				t.AddRow("Cluster versions", version.GetSupported().String())
			})
		},
	}
}
