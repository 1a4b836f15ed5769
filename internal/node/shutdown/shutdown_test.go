package shutdown

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const never = time.Hour

// scriptedRoles is needed for a majority from neededFrom to neededUntil. It moves one duty per dutyInterval of the handover.
type scriptedRoles struct {
	neededFrom, neededUntil time.Duration
	dutyCount               int
	dutyInterval            time.Duration

	elapsed, handoverAt time.Duration
}

func (r *scriptedRoles) IsNeededForMajority() bool {
	return r.neededFrom <= r.elapsed && r.elapsed < r.neededUntil
}

func (r *scriptedRoles) BeginHandover() { r.handoverAt = r.elapsed }

func (r *scriptedRoles) CountVotingDuties() int {
	return max(r.dutyCount-int((r.elapsed-r.handoverAt)/r.dutyInterval), 0)
}

func TestExitTime(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		roles                                       scriptedRoles
		minDuration, expectedHandover, expectedExit time.Duration
	}{
		"without duties":   {roles: scriptedRoles{dutyInterval: never}},
		"minimum duration": {roles: scriptedRoles{dutyCount: 1, dutyInterval: second}, minDuration: 5 * second, expectedExit: 5 * second},
		"slow handover":    {roles: scriptedRoles{dutyCount: 8, dutyInterval: 2 * second}, expectedExit: 16 * second},
		"stalled handover": {roles: scriptedRoles{dutyCount: 1, dutyInterval: never}, expectedExit: timing.HandoverTimeout},
		"endless handover": {roles: scriptedRoles{dutyCount: 100, dutyInterval: second}, expectedExit: timing.MaxStopDuration},
		"needed at first": {
			roles: scriptedRoles{neededUntil: 6 * second, dutyCount: 1, dutyInterval: second}, expectedHandover: 6 * second, expectedExit: 7 * second,
		},
		"needed during the handover": {
			roles: scriptedRoles{neededFrom: second, neededUntil: 9 * second, dutyCount: 1, dutyInterval: 10 * second}, expectedExit: 10 * second,
		},
		"always needed": {
			roles: scriptedRoles{neededUntil: never, dutyInterval: never}, expectedHandover: timing.SafeStopTimeout, expectedExit: timing.SafeStopTimeout,
		},
	} {
		t.Run(name, func(t *testing.T) {
			const start = env.Instant(time.Minute)
			roles := &test.roles
			for procedure := NewProcedure(start, roles, test.minDuration); !procedure.Advance(start.Add(roles.elapsed)); {
				roles.elapsed += timing.TickInterval
			}
			require.Equal(t, test.expectedHandover, roles.handoverAt)
			require.Equal(t, test.expectedExit, roles.elapsed)
		})
	}
}
