package server

import "time"

// These are from RFC 9113, sections 6.2, 6.7 and 6.10.
const (
	http2PingFrameType         = 6
	http2ContinuationFrameType = 9
	http2AckFlag               = 1
	http2EndHeadersFlag        = 4
	http2PingPayloadSize       = 8
)

// minPingInterval separates the pings of a pingTracker.
const minPingInterval = 100 * time.Millisecond

var pingFrame = [http2FrameHeaderSize + http2PingPayloadSize]byte{2: http2PingPayloadSize, 3: http2PingFrameType}

// pingTracker bounds the age of a gRPC call. Arrival times cannot, because each lost packet of a backlog delays the rest
// again. But whatever follows the acknowledgment of a ping was sent after that ping. The gRPC library ignores that frame.
type pingTracker struct {
	// sentCount and acknowledgedCount include the library's own pings. A client acknowledges all in order.
	sentCount, acknowledgedCount uint64
	// lastNumber is the sentCount of the tracker's last ping, which was sent after lastSentAt.
	lastNumber uint64
	lastSentAt time.Time
	// inputSentAfter is a lower bound of the time at which the client has sent its next frame, or zero.
	inputSentAfter time.Time
}

// startPing reports whether pingFrame must precede the library's next output. sent has scanned the earlier output.
func (t *pingTracker) startPing(sent *frameScanner, now time.Time) bool {
	if t.lastSentAt.IsZero() { // The first frame must be the library's SETTINGS.
		t.lastSentAt = now.Add(-minPingInterval)
		return false
	}
	last := sent.current
	isInHeaderBlock := (last.frameType == http2HeadersFrameType || last.frameType == http2ContinuationFrameType) && last.flags&http2EndHeadersFlag == 0
	if sent.headerSize > 0 || sent.remainingSize > 0 || isInHeaderBlock || t.acknowledgedCount < t.lastNumber || now.Sub(t.lastSentAt) < minPingInterval {
		return false
	}
	t.sentCount++
	t.lastNumber, t.lastSentAt = t.sentCount, now
	return true
}

// observeSentPing takes the header of each ping frame that the library sends.
func (t *pingTracker) observeSentPing(frame http2Frame) {
	if frame.flags&http2AckFlag == 0 {
		t.sentCount++
	}
}

// observeReceivedPing takes the header of each ping frame that the client sends.
func (t *pingTracker) observeReceivedPing(frame http2Frame) {
	if frame.flags&http2AckFlag != 0 {
		if t.acknowledgedCount++; t.acknowledgedCount == t.lastNumber {
			t.inputSentAfter = t.lastSentAt
		}
	}
}
