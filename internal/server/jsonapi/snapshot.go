package jsonapi

import (
	"time"

	"github.com/puvela/twinkv/client"
)

// Snapshot is a client.Snapshot.
type Snapshot struct {
	Snapshot string `json:"snapshot"`
	Time     string `json:"time"`
}

// MakeSnapshot converts snapshot.
func MakeSnapshot(snapshot client.Snapshot) Snapshot {
	return Snapshot{Snapshot: snapshot.String(), Time: snapshot.GetTime().Format(time.RFC3339Nano)}
}
