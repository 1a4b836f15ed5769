package timing

import (
	"testing"

	"github.com/puvela/twinkv/internal/core/topology"
)

func TestThirdVoterOrderings(t *testing.T) {
	checkOrderings(t, []ordering{
		{"third voters follow the writes that waited for async", topology.MakeDefaultSettings().AsyncAfter, BareMajorityTimeout},
		{"a planned stop waits for a third voter", SuspectTimeout + BareMajorityTimeout + SteadyAfter, SafeStopTimeout},
		{"a planned stop hands over after that wait", SafeStopTimeout + HandoverTimeout, MaxStopDuration},
		{"a shard has a third voter before its repair starts", SafeStopTimeout, SingleSiteRepairDelay},
	})
}
