package client

import (
	"fmt"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
)

// scanWindow has the concurrent reads of consecutive shards. Whatever the order of their responses, it keeps less than two pages.
type scanWindow struct {
	memory *membudget.Reservation
	// limits are what the page of the scan still lacks.
	limits command.PageLimits

	mutex sync.Mutex
	// calls are in the order of their shards. They end with the one whose page is known to reach limits.
	calls []*queryCall
}

// addPage stores the result of call, unless earlier shards fill the page, and drops those that it makes unnecessary.
func (w *scanWindow) addPage(call *queryCall, page command.Page) *Error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(page.Items) == 0 {
		call.page = page
		return nil
	}
	if !slices.Contains(w.calls, call) {
		return nil
	}
	for index := range page.Items {
		call.pageSize += len(page.Items[index].Key) + len(page.Items[index].Value)
	}
	call.page = page
	if increase := call.pageSize - w.dropUnnecessaryPages(); !w.memory.TryAdd(int64(increase)) {
		call.page, call.pageSize = command.Page{}, 0
		return newError(CodeOverloaded, fmt.Sprintf("no buffer memory is free for size=%d", increase))
	}
	return nil
}

// dropUnnecessaryPages returns their size.
func (w *scanWindow) dropUnnecessaryPages() (droppedSize int) {
	remaining, count := w.limits, 0
	for ; count < len(w.calls) && remaining.ItemCount > 0 && remaining.Size > 0; count++ {
		remaining.ItemCount -= len(w.calls[count].page.Items)
		remaining.Size -= w.calls[count].pageSize
	}
	for _, dropped := range w.calls[count:] {
		droppedSize, dropped.page = droppedSize+dropped.pageSize, command.Page{}
	}
	w.calls = w.calls[:count]
	return droppedSize
}
