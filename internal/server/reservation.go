package server

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// reservation is one request's share of the server's buffer memory. It is safe for concurrent use.
type reservation struct {
	memory *semaphore.Weighted

	mutex sync.Mutex
	// size is charged to memory once it exceeds unreservedSize.
	size int64
}

func computeCharge(size int64) int64 {
	if size <= unreservedSize {
		return 0
	}
	return size
}

// addBytes fails as overloaded if size more bytes are not free.
func (r *reservation) addBytes(size int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if increase := computeCharge(r.size+size) - computeCharge(r.size); increase > 0 && !r.memory.TryAcquire(increase) {
		return newMemoryRefusal(size)
	}
	r.size += size
	return nil
}

func (r *reservation) addValue(value []byte) error { return r.addBytes(int64(len(value))) }

// Write implements io.Writer. It reserves the size of data.
func (r *reservation) Write(data []byte) (int, error) { return len(data), r.addValue(data) }

// addJSONValue reserves a value, the encoder's buffer for it, and the copy that the encoder returns.
func (r *reservation) addJSONValue(value []byte) error {
	return r.addBytes(int64(len(value) + 3*jsonapi.EstimateEncodedSize(value)))
}

func (r *reservation) releaseAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if charge := computeCharge(r.size); charge > 0 {
		r.memory.Release(charge)
	}
	r.size = 0
}
