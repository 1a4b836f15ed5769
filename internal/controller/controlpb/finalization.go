package controlpb

import (
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// isArbiterBelow is false while the arbiter is down. Unlike a node, it can return with an earlier binary.
func isArbiterBelow(status *twinkvv1.Status, clusterVersion uint32) bool {
	return status.ArbiterMaxClusterVersion != 0 && status.ArbiterMaxClusterVersion < clusterVersion
}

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
	if isArbiterBelow(status, latest) {
		oldNames = strings.TrimPrefix(oldNames+", the arbiter", ", ")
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
