package server

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/puvela/twinkv/client"
)

// probeTimeout bounds the read of a readiness probe. It outlasts the failover of a leader.
const probeTimeout = 2 * time.Second

// nodeStatus is the statusSource of a storage node.
type nodeStatus struct {
	Backend
	clients clientSource
}

// IsReady tests the route to the other shards if the node reaches none of its own.
func (s nodeStatus) IsReady() bool {
	return s.Backend.IsReady() && (s.HasAvailableShard() || probeRandomShard(s.clients, ""))
}

// probeRandomShard reports whether the leader of a random shard answers a read.
func probeRandomShard(clients clientSource, keyPrefix string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	embedded, err := clients.getClient(false)
	if err == nil {
		_, err = embedded.Get(ctx, []byte(keyPrefix+rand.Text()))
	}
	return client.GetCode(err) == client.CodeNotFound
}
