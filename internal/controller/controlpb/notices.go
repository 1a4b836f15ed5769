package controlpb

import (
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// RejoinAdvice tells an operator how to get a fenced site back for an upgrade. The last nodes of a site cannot be removed instead.
const RejoinAdvice = "start the old site's nodes and controllers, on their old disks or on empty ones, and run `twinkv dr rejoin`"

// ListNotices derives Status.Notices from the other fields of status.
func ListNotices(status *twinkvv1.Status) (notices []string) {
	if status.Stale {
		return nil
	}
	if blocker := FindUpgradeBlocker(status); blocker != "" {
		notices = append(notices, blocker)
	} else if latest := findLatestVersion(status); latest > status.ClusterVersion {
		notices = append(notices, fmt.Sprintf(
			"every process supports cluster version %d: run `twinkv upgrade finalize`, after which no earlier binary can return", latest))
	}
	if names := joinMemberNames(status, (*twinkvv1.NodeStatus).GetHasQuarantinedStore); names != "" {
		notices = append(notices, "quarantined stores remain on "+names+": delete them with `twinkv node purge NAME` on each machine")
	}
	return notices
}

// FindUpgradeBlocker names the processes that are not known to support a higher cluster version which another one
// supports. It returns "" if there is none.
func FindUpgradeBlocker(status *twinkvv1.Status) string {
	latest := findLatestVersion(status)
	isOld := func(node *twinkvv1.NodeStatus) bool {
		return node.MaxClusterVersion != 0 && node.MaxClusterVersion < latest
	}
	var steps string
	if names := joinMemberNames(status, isOld); names != "" {
		steps += "upgrade " + names + "; "
	}
	needsRejoin := func(node *twinkvv1.NodeStatus) bool {
		return node.MaxClusterVersion == 0 && status.AwaitingRejoin && node.Site == status.SecondarySite
	}
	if joinMemberNames(status, needsRejoin) != "" {
		steps += RejoinAdvice + "; "
	}
	needsStart := func(node *twinkvv1.NodeStatus) bool { return node.MaxClusterVersion == 0 && !needsRejoin(node) }
	if names := joinMemberNames(status, needsStart); names != "" {
		steps += "start or remove " + names + "; "
	}
	if steps == "" || latest <= status.ClusterVersion {
		return ""
	}
	return fmt.Sprintf("the upgrade to cluster version %d is unfinished: %sthen run `twinkv upgrade finalize`", latest, steps)
}

func findLatestVersion(status *twinkvv1.Status) (latest uint32) {
	for _, node := range status.Nodes {
		latest = max(latest, node.MaxClusterVersion)
	}
	return latest
}

func joinMemberNames(status *twinkvv1.Status, isSelected func(*twinkvv1.NodeStatus) bool) string {
	var names []string
	for _, node := range status.Nodes {
		if node.State != "removed" && isSelected(node) {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}
