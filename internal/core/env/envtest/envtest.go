// Package envtest has an env.Environment for unit tests.
package envtest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Frame is a frame that the machine has sent.
type Frame struct {
	To   base.NodeID
	Data []byte
}

// Environment records frames, and runs tasks only when a test asks for it.
type Environment struct {
	// Now changes only when the test sets it.
	Now       env.Instant
	Frames    []Frame
	StopCause error
	// Parallelism is the result of ChooseParallelism. Zero means 1.
	Parallelism int

	random *rand.Rand
	// tasks are those of all queues, in submission order.
	tasks []env.Task
}

// NewEnvironment returns an Environment with a fixed random seed.
func NewEnvironment() *Environment {
	return &Environment{Now: env.Instant(time.Second), random: rand.New(rand.NewPCG(1, 1))}
}

func (e *Environment) GetInstant() env.Instant               { return e.Now }
func (e *Environment) GetProcessorTime() time.Duration       { return 0 }
func (e *Environment) GetWallTime() time.Time                { return time.Unix(0, int64(e.Now)) }
func (e *Environment) GetRandom() *rand.Rand                 { return e.random }
func (e *Environment) SetPeer(topology.Node)                 {}
func (e *Environment) SubmitTask(_ env.Queue, task env.Task) { e.tasks = append(e.tasks, task) }
func (e *Environment) Stop(cause error)                      { e.StopCause = cause }

func (e *Environment) SendFrame(to base.NodeID, _ env.Lane, frame []byte) {
	e.Frames = append(e.Frames, Frame{To: to, Data: slices.Clone(frame)})
}

// ChooseParallelism implements env.Environment.
func (e *Environment) ChooseParallelism(int) int { return max(e.Parallelism, 1) }

// RunParallel implements env.Environment. It calls work in descending order.
func (e *Environment) RunParallel(count int, work func(index int)) {
	for index := count - 1; index >= 0; index-- {
		work(index)
	}
}

// RunNextTask runs and finishes the oldest task, and reports whether there was one.
func (e *Environment) RunNextTask() bool {
	if len(e.tasks) == 0 {
		return false
	}
	task := e.tasks[0]
	e.tasks = e.tasks[1:]
	task.Run()
	task.Finish()
	return true
}
