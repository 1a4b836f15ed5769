package command

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// CoordinatorShard is the shard whose leader coordinates snapshots, and to which queries about them are addressed.
const CoordinatorShard base.ShardID = 0

// MakeSnapshotPage returns the result of a QueryCreateSnapshot or a QueryFindSnapshot.
func MakeSnapshotPage(snapshot base.Snapshot) Page {
	return Page{Items: []Item{{Value: []byte(snapshot.String())}}}
}

// DecodeSnapshotPage is the inverse of MakeSnapshotPage.
func DecodeSnapshotPage(page Page) (base.Snapshot, error) {
	if len(page.Items) != 1 {
		return base.Snapshot{}, fmt.Errorf("a snapshot result has %d items, expected 1", len(page.Items))
	}
	return base.ParseSnapshot(string(page.Items[0].Value))
}
