// Package catchup checks the write latency of real processes through an outage and its catch-up.
package catchup
