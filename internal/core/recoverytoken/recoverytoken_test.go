package recoverytoken

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

const (
	promotedAt = env.Instant(time.Second)
	forcedAt   = env.Instant(3 * time.Second)
	now        = env.Instant(7 * time.Second)
	// promotedNumber is the recovery number of a shard after the first promotion.
	promotedNumber = base.RecoveriesPerGeneration
	// currentToken is that of makeGate.
	currentToken Token = 200_000_003
)

// makeGate returns a Gate of generation 2, in which shard 1 was forced once and shard 2 twice.
func makeGate() (gate Gate) {
	gate.SetGeneration(2, promotedAt)
	gate.SetTopology(&topology.Topology{Generation: 2, ClusterVersion: version.V5, ForcedRecoveries: []uint8{0, 1, 2}})
	return gate
}

func TestParseTokenRefusesOtherText(t *testing.T) {
	token, err := ParseToken("200000003")
	require.NoError(t, err)
	require.Equal(t, currentToken, token)
	for _, text := range []string{"", "0", "-1", "1e8", `"100000000"`, "9007199254740992"} {
		_, err := ParseToken(text)
		require.ErrorContains(t, err, "expected the recovery_token of a response", "text=%q", text)
	}
}

func TestClaimDependsOnlyOnRecoveriesOfItsShard(t *testing.T) {
	gate := makeGate()
	require.Equal(t, currentToken, gate.GetToken())
	for name, test := range map[string]struct {
		claim       Claim
		shard       base.ShardID
		forcedCount uint32
		expected    Refusal
	}{
		"no claim":                     {Claim{}, 1, 1, Refusal{}},
		"before the promotion":         {Claim{Token: First + 9}, 0, 0, Refusal{Age: 6 * time.Second}},
		"before other recoveries":      {Claim{Token: currentToken - 3}, 0, 0, Refusal{}},
		"before its own recovery":      {Claim{Token: currentToken - 1}, 1, 1, Refusal{4 * time.Second, 2}},
		"current":                      {Claim{Token: currentToken}, 2, 2, Refusal{}},
		"renewed":                      {Refusal{RecoveryID: 3}.RenewClaim(2), 2, 2, Refusal{}},
		"renewed before a further one": {Refusal{RecoveryID: 2}.RenewClaim(2), 2, 2, Refusal{4 * time.Second, 3}},
		"outdated topology":            {Claim{Token: currentToken}, 0, 1, Refusal{4 * time.Second, 2}},
	} {
		var clock ShardClock
		clock.ObserveTerm(base.MakeRecoveryTerm(promotedNumber+test.forcedCount), forcedAt)
		clock.ObserveTerm(base.MakeRecoveryTerm(promotedNumber+test.forcedCount)+1, now)
		require.Equal(t, test.expected, gate.CheckClaim(test.claim, test.shard, clock, now), name)
	}
}

func TestConditionNeedsEveryKnownRecovery(t *testing.T) {
	gate := makeGate()
	require.Equal(t, VerdictCurrent, gate.CheckCondition(currentToken, 1, LogEvidence{promotedNumber + 1, currentToken}))
	require.Equal(t, VerdictOutdated, gate.CheckCondition(currentToken-1, 0, LogEvidence{}))
	require.Equal(t, VerdictUnknown, gate.CheckCondition(currentToken+1, 0, LogEvidence{}))
	require.Equal(t, VerdictUnknown, gate.CheckCondition(currentToken, 1, LogEvidence{RecoveryNumber: promotedNumber + 2}))
	require.Equal(t, VerdictUnknown, gate.CheckCondition(currentToken, 0, LogEvidence{Token: currentToken + 1}))
	gate.SetGeneration(3, now)
	require.Equal(t, VerdictOutdated, gate.CheckCondition(currentToken, 0, LogEvidence{}))
	gate.SetTopology(&topology.Topology{Generation: 3, ClusterVersion: version.V4})
	require.Equal(t, VerdictUnsupported, gate.CheckCondition(currentToken, 0, LogEvidence{}))
	require.Equal(t, VerdictUnknown, new(Gate).CheckCondition(currentToken, 0, LogEvidence{}))
}

func TestTokenOfAnotherClusterIsOutdated(t *testing.T) {
	makeTopology := func(id base.ClusterID, generation base.Generation) *topology.Topology {
		return &topology.Topology{ClusterID: id, Generation: generation, ClusterVersion: version.V6, Layouts: make([]topology.Layout, 4)}
	}
	require.Equal(t, First, ComputeToken(makeTopology(7, 1)), "an upgrade has changed the token")
	var gate Gate
	gate.SetGeneration(1, now)
	gate.SetTopology(makeTopology(1000, 1))
	token := gate.GetToken()
	require.Equal(t, []Token{First, token + 1}, []Token{token.MakeClaimToken(1000), (token + 1).MakeClaimToken(1000)})
	require.Equal(t, VerdictCurrent, gate.CheckCondition(token, 0, LogEvidence{}))
	for _, generation := range []base.Generation{1, 2} {
		for _, id := range []base.ClusterID{7, 998, 2000} {
			require.Equal(t, VerdictOutdated, gate.CheckCondition(ComputeToken(makeTopology(id, generation)), 0, LogEvidence{}), "id=%d", id)
		}
		require.Equal(t, VerdictUnknown, gate.CheckCondition(ComputeToken(makeTopology(1000, generation))+4*15, 0, LogEvidence{}))
	}
	gate.SetGeneration(2, now)
	require.Equal(t, ComputeToken(makeTopology(1000, 2)), gate.GetToken())
}

func TestClaimOmitsTokenFromAfterStartOfWrite(t *testing.T) {
	var tracker Tracker
	tracker.ObserveToken(currentToken, func() time.Duration { return time.Second })
	tracker.ObserveToken(currentToken-1, func() time.Duration { return time.Minute })
	require.Equal(t, Claim{Token: currentToken}, tracker.MakeClaim(time.Second))
	require.Equal(t, Claim{Token: First}, tracker.MakeClaim(time.Second-1))
	require.Zero(t, testing.AllocsPerRun(10, func() { tracker.ObserveToken(currentToken, nil) }))
}
