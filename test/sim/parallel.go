package sim

import (
	"math/rand/v2"
	"sync"

	"github.com/puvela/twinkv/internal/core/invariants"
)

// parallelScheduler runs the parallel steps of one execution of a process.
type parallelScheduler struct {
	random *rand.Rand
	// maxCount stands for the number of processors. It differs between processes and across restarts.
	maxCount int
	// usesGoroutines lets the race detector check a step. Without it, the parts run one by one in a random order.
	usesGoroutines bool
	isRunning      bool
	counts         map[string]int
}

func makeParallelScheduler(p *Process) parallelScheduler {
	c := p.Cluster
	random := rand.New(rand.NewPCG(c.Options.Seed, uint64(c.now)+uint64(p.Spec.ID)<<48))
	return parallelScheduler{
		random: random, maxCount: 1 << random.IntN(4), usesGoroutines: c.Options.UsesGoroutines, counts: c.Counts,
	}
}

// ChooseParallelism implements env.Environment. It divides even one input, because simulated batches are small.
func (s *parallelScheduler) ChooseParallelism(int) int { return 1 + s.random.IntN(s.maxCount) }

// RunParallel implements env.Environment.
func (s *parallelScheduler) RunParallel(count int, work func(index int)) {
	s.assertSerial()
	s.counts["parallel step"]++
	s.isRunning = true
	var goroutines sync.WaitGroup
	for _, index := range s.random.Perm(count) {
		if s.usesGoroutines {
			goroutines.Go(func() { work(index) })
		} else {
			work(index)
		}
	}
	goroutines.Wait()
	s.isRunning = false
}

func (s *parallelScheduler) assertSerial() {
	invariants.Assert(!s.isRunning, "a parallel step used the Environment")
}
