package detachment

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

var (
	removedID = base.MakeReplicaID(base.MakeStoreID(3, 1), 3)
	memberID  = base.MakeReplicaID(base.MakeStoreID(3, 1), 4)
	laterID   = base.MakeReplicaID(base.MakeStoreID(3, 1), 5)
	config    = &raft.Config{Members: []raft.Member{{ID: memberID, Site: 1, Voter: true}}, NextSerial: 5}
)

func TestDecideRemoval(t *testing.T) {
	for _, test := range []struct {
		name     string
		id       base.ReplicaID
		copies   []Copy
		expected Verdict
	}{
		{"a member", memberID, []Copy{{1, 10}}, VerdictNone},
		{"a replica that was added later", laterID, []Copy{{1, 10}}, VerdictNone},
		{"no copy", removedID, nil, VerdictDetached},
		{"copies in the other site", removedID, []Copy{{0, 10}, {0, 12}}, VerdictDetached},
		{"a copy before the removal", removedID, []Copy{{0, 10}, {1, 9}}, VerdictDetached},
		{"a copy of the removal", removedID, []Copy{{1, 0}, {1, 10}}, VerdictReleased},
	} {
		assert.Equal(t, test.expected, DecideRemoval(Shard{config, 10, test.copies}, test.id, 1), test.name)
	}
}

func TestIsReplacement(t *testing.T) {
	assert.True(t, IsReplacement(&raft.ImageMeta{Config: config}, removedID))
	assert.False(t, IsReplacement(&raft.ImageMeta{Config: config}, memberID))
	assert.False(t, IsReplacement(&raft.ImageMeta{Config: config}, laterID))
	assert.False(t, IsReplacement(&raft.ImageMeta{Config: config, IsLogOnly: true}, removedID))
	assert.False(t, IsReplacement(&raft.ImageMeta{}, removedID))
}
