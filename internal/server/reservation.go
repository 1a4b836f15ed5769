package server

import (
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// reservation is one request's part of the server's buffer memory. It is safe for concurrent use.
type reservation struct{ membudget.Reservation }

func newReservation(memory *membudget.Budget) *reservation {
	return &reservation{membudget.Reservation{Budget: memory}}
}

// addBytes fails as overloaded if size more bytes are not free.
func (r *reservation) addBytes(size int64) error {
	if !r.TryAdd(size) {
		return newMemoryRefusal(size)
	}
	return nil
}

func (r *reservation) addValue(value []byte) error { return r.addBytes(int64(len(value))) }

// Write implements io.Writer. It reserves the size of data.
func (r *reservation) Write(data []byte) (int, error) { return len(data), r.addValue(data) }

// addJSONValue reserves a value, the encoder's buffer for it, and the copy that the encoder returns.
func (r *reservation) addJSONValue(value []byte) error {
	return r.addBytes(int64(len(value) + 3*jsonapi.EstimateEncodedSize(value)))
}
