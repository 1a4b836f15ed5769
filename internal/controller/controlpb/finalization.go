package controlpb

import (
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// FindFinalizationBlocker names the processes that keep the cluster from a higher version which another one supports, or
// returns "". Those are the running ones with an earlier binary and, unless allowsMissingNodes is set, the silent ones.
// A site that awaits its rejoin is expected to be silent.
func FindFinalizationBlocker(status *twinkvv1.Status, allowsMissingNodes bool) string {
	latest := findLatestVersion(status)
	oldNames := joinMemberNames(status, func(node *twinkvv1.NodeStatus) bool {
		return node.MaxClusterVersion != 0 && node.MaxClusterVersion < latest
	})
	missingNames := joinMemberNames(status, func(node *twinkvv1.NodeStatus) bool {
		isFenced := status.AwaitingRejoin && node.Site == status.SecondarySite
		return node.MaxClusterVersion == 0 && !isFenced && !allowsMissingNodes
	})
	addArbiter := func(names string) string { return strings.TrimPrefix(names+", the arbiter", ", ") }
	if supported := status.ArbiterMaxClusterVersion; supported != 0 && supported < latest {
		oldNames = addArbiter(oldNames)
	} else if (status.ArbiterHealth == HealthDown || status.ArbiterHealth == HealthUnknown) && !allowsMissingNodes {
		missingNames = addArbiter(missingNames)
	}
	if latest <= status.ClusterVersion || oldNames == "" && missingNames == "" {
		return ""
	}
	var steps, alternative string
	if oldNames != "" {
		steps = "upgrade " + oldNames + "; "
	}
	if missingNames != "" {
		steps += "start or remove " + missingNames + "; "
		alternative = ", with --allow-missing-nodes if they stay down or unreachable"
	}
	return fmt.Sprintf("the upgrade to cluster version %d is unfinished: %sthen run `twinkv upgrade finalize`%s", latest, steps, alternative)
}
