package controlpb

import (
	"fmt"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
)

// ListNotices derives Status.Notices from the other fields of status.
func ListNotices(status *twinkvv1.Status) (notices []string) {
	if status.Stale {
		return nil
	}
	if blocker := FindFinalizationBlocker(status, false); blocker != "" {
		notices = append(notices, blocker)
	} else if latest := findLatestVersion(status); latest > status.ClusterVersion {
		notices = append(notices, fmt.Sprintf(
			"every process supports cluster version %d: run `twinkv upgrade finalize`, after which no earlier binary can return", latest))
	} else if isArbiterBelow(status, status.ClusterVersion) {
		notices = append(notices, fmt.Sprintf("the arbiter's binary does not support cluster version %d: upgrade it", status.ClusterVersion))
	}
	if names := joinMemberNames(status, (*twinkvv1.NodeStatus).GetHasQuarantinedStore); names != "" {
		action := "delete them with `twinkv node purge NAME` on each machine"
		if len(losses.ListOpen(status)) > 0 {
			action = "keep them, because they may hold the missing writes"
		}
		notices = append(notices, "quarantined stores remain on "+names+": "+action)
	}
	return notices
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
