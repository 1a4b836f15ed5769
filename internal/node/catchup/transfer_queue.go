package catchup

import (
	"container/heap"
)

// transferQueue is a heap of the transfers that can use another request. Probes come first. Then come the transfers
// that hold resources: the entries after an image, a delta transfer, a staged image, or part of an oversized
// result. Then comes the lowest epoch (slicing.go), and then the largest backlog, which would finish last.
type transferQueue []*transfer

func (t *transfer) isBefore(other *transfer) bool {
	switch {
	case t.isProbed != other.isProbed:
		return !t.isProbed
	case t.hasInstalled != other.hasInstalled:
		return t.hasInstalled
	case t.isDeltaRunning != other.isDeltaRunning:
		return t.isDeltaRunning
	case (t.install == nil) != (other.install == nil):
		return t.install != nil
	case (t.partial == nil) != (other.partial == nil):
		return t.partial != nil
	case t.epoch != other.epoch:
		return t.epoch < other.epoch
	case t.priority != other.priority:
		return t.priority > other.priority
	}
	return t.shard < other.shard
}

func (q transferQueue) Len() int { return len(q) }

func (q transferQueue) Less(i, j int) bool { return q[i].isBefore(q[j]) }

func (q transferQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].heapIndex, q[j].heapIndex = i, j
}

func (q *transferQueue) Push(element any) {
	pushed := element.(*transfer)
	pushed.heapIndex = len(*q)
	*q = append(*q, pushed)
}

func (q *transferQueue) Pop() any {
	lastIndex := len(*q) - 1
	popped := (*q)[lastIndex]
	(*q)[lastIndex], popped.heapIndex = nil, -1
	*q = (*q)[:lastIndex]
	return popped
}

// updateQueue must follow every change to the transfer that concerns its position in the queue.
func (t *transfer) updateQueue() {
	canPipeline := t.isProbed && !t.isDelta && t.inFlightSize < t.getPullableSize()
	isReady := t.state == statePulling && (t.inFlightCount == 0 || canPipeline) && (!t.isPaused || !t.isProbed)
	switch {
	case isReady && t.heapIndex < 0:
		heap.Push(&t.source.queue, t)
	case isReady:
		heap.Fix(&t.source.queue, t.heapIndex)
	case t.heapIndex >= 0:
		heap.Remove(&t.source.queue, t.heapIndex)
	}
}
