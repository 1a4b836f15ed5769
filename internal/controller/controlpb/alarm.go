package controlpb

import (
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/alarm"
)

// EncodeAlarms converts the alarms of the process nodeName, or of the whole cluster if nodeName is empty.
func EncodeAlarms(nodeName string, alarms []alarm.Alarm) (encoded []*twinkvv1.Alarm) {
	for _, raised := range alarms {
		encoded = append(encoded, &twinkvv1.Alarm{Kind: string(raised.Kind), Node: nodeName, Detail: raised.Detail})
	}
	return encoded
}

// CollectAlarms adds the alarms of status.Nodes to status.Alarms, and one degraded reason for each kind.
func CollectAlarms(status *twinkvv1.Status) {
	for _, node := range status.Nodes {
		status.Alarms = append(status.Alarms, node.Alarms...)
	}
	for remaining := slices.Clone(status.Alarms); len(remaining) > 0; {
		first, previousCount := remaining[0], len(remaining)
		remaining = slices.DeleteFunc(remaining, func(other *twinkvv1.Alarm) bool { return other.Kind == first.Kind })
		reason := first.Detail
		if otherCount := previousCount - len(remaining) - 1; otherCount > 0 {
			reason = fmt.Sprintf("%s (and %d more alarms of kind %s)", reason, otherCount, first.Kind)
		}
		if first.Node != "" {
			reason = first.Node + ": " + reason
		}
		status.DegradedReasons = append(status.DegradedReasons, reason)
	}
}
