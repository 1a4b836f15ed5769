package controlpb

import (
	"strconv"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// DecodeAdmission returns the node and the store serial that an event of versions 1 to 4 admits. serial is zero for other events.
func DecodeAdmission(event *twinkvv1.AuditEvent) (nodeName string, serial base.StoreSerial) {
	nodeName, serialText, _ := strings.Cut(event.Detail, " joined with a new disk, epoch ")
	parsed, err := strconv.ParseUint(serialText, 10, 16)
	if err != nil || event.Kind != EventNode {
		return "", 0
	}
	return nodeName, base.StoreSerial(parsed)
}
