package router_test

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// errorChannel receives the error of each finished Call.
type errorChannel chan error

func (c errorChannel) Finish(outcome router.Outcome) { c <- outcome.Err }

// BenchmarkPipelinedWrites keeps 256 writes in flight to a node that answers at once, over in-memory connections.
func BenchmarkPipelinedWrites(b *testing.B) {
	cluster := &testCluster{answer: func(*command.Request) *command.Response { return &command.Response{} }}
	requestRouter, stop := cluster.startRouter(time.Minute)
	defer stop()
	encoded := command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, 100)}}})
	finished := make(errorChannel, 256)
	for range cap(finished) {
		finished <- nil
	}
	b.ReportAllocs()
	for b.Loop() {
		if err := <-finished; err != nil {
			b.Fatal(err)
		}
		requestRouter.Submit(&router.Call{Request: command.Request{Command: encoded}, Handler: finished})
	}
}
