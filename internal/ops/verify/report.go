package verify

import (
	"fmt"
	"slices"
)

// Outcome is the verdict on one shard.
type Outcome string

const (
	// OutcomeMatch means that every member answered with the same checksum.
	OutcomeMatch Outcome = "match"
	// OutcomeMismatch means that two replicas differ, whether or not the others answered.
	OutcomeMismatch Outcome = "mismatch"
	// OutcomeIncomplete means that a member did not reach the compared index, or did not answer, or that a site has no member.
	OutcomeIncomplete Outcome = "incomplete"
)

// Report is the result of a verification.
type Report struct {
	ShardCount      int `json:"shard_count"`
	MatchingCount   int `json:"matching_shard_count"`
	MismatchedCount int `json:"mismatched_shard_count"`
	IncompleteCount int `json:"incomplete_shard_count"`
	// ReplicaCount, KeyCount and DataBytes cover the matching shards. The last two count one replica of each.
	ReplicaCount int   `json:"replica_count"`
	KeyCount     int64 `json:"key_count"`
	DataBytes    int64 `json:"data_bytes"`
	// Shards lists the shards that do not match.
	Shards     []ShardReport `json:"shards"`
	NodeErrors []string      `json:"node_errors"`
}

// ShardReport compares the replicas of one shard.
type ShardReport struct {
	Shard    uint32          `json:"shard"`
	Outcome  Outcome         `json:"outcome"`
	Replicas []ReplicaReport `json:"replicas"`
	// MissingNodes is empty if no replica answered, because the members are then unknown.
	MissingNodes []string `json:"missing_nodes"`
	// MissingSite is set if replicas answered, but none of this site.
	MissingSite string `json:"missing_site"`
}

// ReplicaReport is the checksum of one replica.
type ReplicaReport struct {
	Node      string `json:"node"`
	Index     uint64 `json:"index"`
	Checksum  string `json:"checksum"`
	KeyCount  int64  `json:"key_count"`
	DataBytes int64  `json:"data_bytes"`
}

func compareShard(shard uint32, replicas []replicaChecksum, nodes []*storageNode, allowsSingleSite bool) ShardReport {
	report := ShardReport{Shard: shard, Outcome: OutcomeIncomplete, Replicas: []ReplicaReport{}, MissingNodes: []string{}}
	if len(replicas) == 0 {
		return report
	}
	first := replicas[0]
	for _, id := range first.MemberNodes {
		if slices.ContainsFunc(replicas, func(replica replicaChecksum) bool { return replica.node.id == id }) {
			continue
		}
		name := fmt.Sprintf("node %d", id)
		if index := slices.IndexFunc(nodes, func(candidate *storageNode) bool { return candidate.id == id }); index >= 0 {
			name = nodes[index].name
		}
		report.MissingNodes = append(report.MissingNodes, name)
	}
	report.MissingSite = findMissingSite(replicas, nodes)
	if len(report.MissingNodes) == 0 && (report.MissingSite == "" || allowsSingleSite) {
		report.Outcome = OutcomeMatch
	}
	for _, replica := range replicas {
		switch {
		case replica.Index == first.Index && replica.Hash != first.Hash:
			report.Outcome = OutcomeMismatch
		case replica.Index != first.Index && report.Outcome == OutcomeMatch:
			// Two leaders appended the token, and a snapshot carried one replica past the first entry.
			report.Outcome = OutcomeIncomplete
		}
		report.Replicas = append(report.Replicas, ReplicaReport{
			Node: replica.node.name, Index: replica.Index, Checksum: fmt.Sprintf("%016x", replica.Hash),
			KeyCount: replica.KeyCount, DataBytes: replica.DataBytes,
		})
	}
	return report
}

// findMissingSite returns a site of nodes without any of replicas, or "". After a promotion, no configuration has a member there.
func findMissingSite(replicas []replicaChecksum, nodes []*storageNode) string {
	for _, node := range nodes {
		if !slices.ContainsFunc(replicas, func(replica replicaChecksum) bool { return replica.node.site == node.site }) {
			return node.site
		}
	}
	return ""
}

func (r *Report) addShard(shard ShardReport) {
	switch shard.Outcome {
	case OutcomeMatch:
		r.MatchingCount++
		r.ReplicaCount += len(shard.Replicas)
		r.KeyCount += shard.Replicas[0].KeyCount
		r.DataBytes += shard.Replicas[0].DataBytes
		return
	case OutcomeMismatch:
		r.MismatchedCount++
	case OutcomeIncomplete:
		r.IncompleteCount++
	}
	r.Shards = append(r.Shards, shard)
}
