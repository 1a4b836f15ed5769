package recoverytoken

import (
	"fmt"
	"strconv"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// Token is the generation times tokensPerGeneration, plus the cluster's ComputeOffset, plus the forced recoveries and imports of
// all shards in that generation. Zero means none.
type Token uint64

const (
	// minOffset exceeds the maximum shard count times base.RecoveriesPerGeneration.
	minOffset   = 2_000_000
	offsetCount = 64_000_000
	// tokensPerGeneration exceeds the highest offset by more than minOffset.
	tokensPerGeneration = 100_000_000
)

const (
	// First is the lowest Token of any cluster.
	First Token = tokensPerGeneration
	// Max is the highest valid Token. A JSON number represents it exactly.
	Max Token = 1<<53 - 1
)

// MakeFirstToken returns the lowest Token of generation in any cluster.
func MakeFirstToken(generation base.Generation) Token { return Token(generation) * tokensPerGeneration }

// ComputeOffset distinguishes the Tokens of cluster from those of one that it has replaced. It is zero for a cluster that was
// created below version.V6, whose Tokens must outlast the upgrade.
func ComputeOffset(cluster base.ClusterID) Token {
	if cluster == 0 || cluster%2 == 1 {
		return 0
	}
	return minOffset + Token(cluster/2%offsetCount)
}

// ComputeToken returns the Token of a topology from the controllers, or zero below version.V5.
func ComputeToken(cluster *topology.Topology) Token {
	if cluster.ClusterVersion < version.V5 {
		return 0
	}
	token := MakeFirstToken(cluster.Generation) + ComputeOffset(cluster.ClusterID)
	for _, count := range cluster.ForcedRecoveries {
		token += Token(count)
	}
	return token
}

// ParseToken parses the decimal form of a Token.
func ParseToken(text string) (Token, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value == 0 || Token(value) > Max {
		return 0, fmt.Errorf("recovery token=%.64q, expected the recovery_token of a response, such as %d", text, First)
	}
	return Token(value), nil
}

// GetGeneration returns the generation in which t was issued.
func (t Token) GetGeneration() base.Generation { return base.Generation(t / tokensPerGeneration) }

// MakeClaimToken returns the Token for a Claim without IsCondition. It omits the offset of cluster if t counts no forced recovery,
// because such a Claim is decided by its generation, and then needs no bytes in a request.
func (t Token) MakeClaimToken(cluster base.ClusterID) Token {
	if first := MakeFirstToken(t.GetGeneration()); t == first+ComputeOffset(cluster) {
		return first
	}
	return t
}

// RecoveryID distinguishes the forced recoveries of one shard within a generation. Zero means none.
type RecoveryID uint8

// Claim names the recoveries that preceded a write. The zero value is exempt from all checks.
type Claim struct {
	// Token was known when the write began. A client of cluster version 4 sends only its generation.
	Token Token
	// IsCondition is set if the application has chosen Token.
	IsCondition bool
	// RecoveryID, unless zero, is a forced recovery that Token may not count, and that a Refusal has proven to be older than
	// the write.
	RecoveryID RecoveryID
}

// Refusal describes the recovery that a Claim without IsCondition lacks. An idle client learns of a recovery only in this
// way, so its write may well be the younger of the two. The zero value is no Refusal.
type Refusal struct {
	// Age is a positive lower bound of the time since the recovery.
	Age time.Duration
	// RecoveryID is zero for a promotion.
	RecoveryID RecoveryID
}

// RenewClaim returns the Claim of a write that began less than r.Age ago. generation is that of the refusing node.
func (r Refusal) RenewClaim(generation base.Generation) Claim {
	return Claim{Token: MakeFirstToken(generation), RecoveryID: r.RecoveryID}
}

// CountForcedRecoveries returns the number of forced recoveries in generation of a shard with recoveryNumber.
func CountForcedRecoveries(recoveryNumber uint32, generation base.Generation) uint8 {
	if base.Generation(recoveryNumber/base.RecoveriesPerGeneration+1) != generation {
		return 0
	}
	return uint8(recoveryNumber % base.RecoveriesPerGeneration)
}
