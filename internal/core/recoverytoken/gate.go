package recoverytoken

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// MaxCallAge bounds the time from the start of a client's call to the arrival of its last attempt at a leader.
const MaxCallAge = 10 * time.Minute

// Gate is what a node knows about recoveries. Its checks do not modify it, so they may run in parallel.
type Gate struct {
	generation base.Generation
	// generationStartedAt is when this process entered generation.
	generationStartedAt env.Instant
	// topologyToken and forcedRecoveries are those of the last topology, which can be of another generation.
	topologyToken    Token
	forcedRecoveries []uint8
	hasTopology      bool
	// offset is the cluster's ComputeOffset, and maxRecoveryCount bounds the sum of forcedRecoveries in any generation.
	offset, maxRecoveryCount Token
}

// SetGeneration takes the generation of the node's durable identity.
func (g *Gate) SetGeneration(generation base.Generation, now env.Instant) {
	if generation != g.generation {
		g.generation, g.generationStartedAt = generation, now
	}
}

// SetTopology takes each topology of the node.
func (g *Gate) SetTopology(cluster *topology.Topology) {
	g.topologyToken, g.forcedRecoveries, g.hasTopology = ComputeToken(cluster), cluster.ForcedRecoveries, true
	g.offset, g.maxRecoveryCount = ComputeOffset(cluster.ClusterID), Token(len(cluster.Layouts))*base.RecoveriesPerGeneration
}

// GetToken returns the Token of the node's responses, or zero.
func (g *Gate) GetToken() Token {
	if g.topologyToken != 0 && g.topologyToken.GetGeneration() != g.generation {
		return MakeFirstToken(g.generation) + g.offset
	}
	return g.topologyToken
}

// isOfOtherCluster reports whether no sequence of recoveries can give this cluster token.
func (g *Gate) isOfOtherCluster(token Token) bool {
	remainder := token % tokensPerGeneration
	return g.offset != 0 && (remainder < g.offset || remainder > g.offset+g.maxRecoveryCount)
}

// countsRecovery reports whether GetToken includes the recovery that gave shard its recoveryNumber.
func (g *Gate) countsRecovery(shard base.ShardID, recoveryNumber uint32) bool {
	count := CountForcedRecoveries(recoveryNumber, g.generation)
	return count == 0 ||
		g.topologyToken.GetGeneration() == g.generation && int(shard) < len(g.forcedRecoveries) && g.forcedRecoveries[shard] >= count
}

// ShardClock bounds the age of a shard's last recovery. For a new or restarted replica, it starts with that replica.
type ShardClock struct {
	recoveryNumber uint32
	observedAt     env.Instant
}

// ObserveTerm takes each term of the replica.
func (c *ShardClock) ObserveTerm(term base.Term, now env.Instant) {
	if term.GetRecoveryNumber() > c.recoveryNumber {
		c.recoveryNumber, c.observedAt = term.GetRecoveryNumber(), now
	}
}

// CheckClaim returns the zero value if a write without IsCondition began after the last recovery of its shard.
func (g *Gate) CheckClaim(claim Claim, shard base.ShardID, clock ShardClock, now env.Instant) Refusal {
	if claim.Token == 0 || claim.IsCondition {
		return Refusal{}
	}
	if claim.Token.GetGeneration() < g.generation {
		return Refusal{Age: max(now.Sub(g.generationStartedAt), 1)}
	}
	count := CountForcedRecoveries(clock.recoveryNumber, g.generation)
	if count == 0 || claim.Token >= g.GetToken() && g.countsRecovery(shard, clock.recoveryNumber) {
		return Refusal{}
	}
	refusal := Refusal{Age: max(now.Sub(clock.observedAt), 1), RecoveryID: RecoveryID(count + 1)}
	if claim.RecoveryID == refusal.RecoveryID || refusal.Age >= MaxCallAge {
		return Refusal{}
	}
	return refusal
}

// LogEvidence is what a leader's log proves about recoveries. The topology of its node can lag behind that.
type LogEvidence struct {
	// RecoveryNumber is that of the shard's last recorded recovery.
	RecoveryNumber uint32
	// Token is the highest one with which a leader of the shard has decided VerdictOutdated.
	Token Token
}

// Verdict is the decision on a Claim with IsCondition.
type Verdict uint8

const (
	// VerdictCurrent lets the shard execute the write.
	VerdictCurrent Verdict = iota
	// VerdictOutdated lets the shard only replay an earlier result of the request ID.
	VerdictOutdated
	// VerdictUnknown means that the node lacks a recovery which the Claim or the log has.
	VerdictUnknown
	// VerdictUnsupported means that the cluster version has no Token.
	VerdictUnsupported
)

// CheckCondition decides on the token of a Claim with IsCondition.
func (g *Gate) CheckCondition(token Token, shard base.ShardID, evidence LogEvidence) Verdict {
	switch current := g.GetToken(); {
	case current == 0 && g.hasTopology:
		return VerdictUnsupported
	case token < current || g.isOfOtherCluster(token):
		return VerdictOutdated
	case token > current || evidence.Token > current || !g.countsRecovery(shard, evidence.RecoveryNumber):
		return VerdictUnknown
	default:
		return VerdictCurrent
	}
}
