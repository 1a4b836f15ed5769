package workload

import (
	"runtime"
	"sync"
)

// lane has the operations in flight of one generator. Separate lanes keep the generators from contending.
type lane struct {
	window   *window // nil in an open loop
	finished chan *request
	inFlight sync.WaitGroup
}

// makeLanes divides options.Concurrency among the generators.
func makeLanes(options *Options) (lanes []*lane) {
	count := min(1+options.Rate/generatorRate, baseGeneratorCount+options.Rate/floodGeneratorRate, runtime.GOMAXPROCS(0))
	if options.Rate == 0 {
		count = min(max(runtime.GOMAXPROCS(0)/4, 1), options.Concurrency)
	}
	for index := range count {
		lanes = append(lanes, &lane{finished: make(chan *request, maxFinishedCount/count)})
		if options.Rate == 0 {
			lanes[index].window = newWindow((options.Concurrency + index) / count)
		}
	}
	return lanes
}

// prefetchCount is the number of finished requests whose cache misses overlap.
const prefetchCount = 32

// takeRequests fills group with finished requests, and loads them into the processor's cache.
func (l *lane) takeRequests(group []*request) []*request {
	for index := range group {
		group[index] = <-l.finished
	}
	var sum int64
	for _, finished := range group {
		sum += int64(finished.operationIndex) + int64(finished.records[0].Return) + finished.expiresAt.Unix()
	}
	runtime.KeepAlive(sum)
	return group
}
