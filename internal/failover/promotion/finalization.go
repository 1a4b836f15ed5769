package promotion

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
)

// ErrEarlierBinary refuses a promotion of nodes that cannot run at version.Latest, which every new plan has.
var ErrEarlierBinary = errors.New("a promotion finalizes the upgrade, but nodes of the secondary site run an earlier binary")

// checkSurvivorBinaries returns an error that wraps ErrEarlierBinary, or nil.
func checkSurvivorBinaries(survivors []failover.NodeResponse) error {
	oldNodes := slices.DeleteFunc(slices.Clone(survivors), func(node failover.NodeResponse) bool {
		return node.State.MaxClusterVersion >= uint32(version.Latest)
	})
	if len(oldNodes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s; nothing is promoted. Restart them and the site's controllers with the new binary, and run the command again",
		ErrEarlierBinary, strings.Join(failover.ListNames(oldNodes), ", "))
}
