package audit

import (
	"fmt"
	"strings"

	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// maxSalvageDetailLength bounds the list of lost records in an audit event.
const maxSalvageDetailLength = 1000

// PlanSalvageEvent returns a change that has no effect but its audit event.
func PlanSalvageEvent(request *controlpb.RecordSalvageRequest) (*controlpb.Change, string, error) {
	detail := fmt.Sprintf(controlpb.SalvagePrefix+"%d records or ranges in shard %d: %.*s",
		len(request.Records), request.Shard, maxSalvageDetailLength, strings.Join(request.Records, ", "))
	return &controlpb.Change{}, detail, nil
}
