package cmdutil

import (
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/version"
)

// finalizedCommands, with their subcommands, exist only in the form of version.Latest. `dr fence` and `dr promote` are not
// among them, because a promotion finalizes the upgrade.
var finalizedCommands = []string{
	"dr accept-loss", "dr conflicts", "dr import", "dr readmit", "dr reconcile", "dr recover", "dr rejoin", "dr resume-writes",
	"import", "restore", "revert", "salvage",
}

// CheckClusterVersion refuses one of finalizedCommands before the finalization. It runs on each status and each probe of the
// nodes, one of which precedes a command's first change.
func (g *Globals) CheckClusterVersion(actual version.Version) error {
	isRunning := func(name string) bool { return strings.HasPrefix(g.commandPath+" ", "twinkv "+name+" ") }
	if actual == 0 || !slices.ContainsFunc(finalizedCommands, isRunning) { // The version is unknown.
		return nil
	}
	return version.CheckFinalized("`"+g.commandPath+"`", actual)
}
