package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// maxStateReportSize is the size of two varints, the generation and the state ID, and of a signature.
const maxStateReportSize = 23

// errUnsignedClient refuses the writes of a client whose true reports the secondary site would ignore.
var errUnsignedClient = errors.New("the Go client or proxy is of cluster version 5 or earlier; " +
	"upgrade it, or give it a certificate from `twinkv cert issue --unsigned-reports`")

// duplicateReportTag on a state report asks whether the node has confirmed the same report before. On a confirmation it
// says so. A server that ignores the tag answers with zero, as every server does to a report with tag zero.
const duplicateReportTag = 1

// maxRecentReportCount exceeds the number of state IDs that clients report concurrently.
const maxRecentReportCount = 8

// recentReports holds the latest distinct reports that a Server has confirmed.
type recentReports struct {
	mutex   sync.Mutex
	reports []command.StateReport
}

// addReport reports whether report was present already.
func (r *recentReports) addReport(report command.StateReport) (isDuplicate bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.reports, report) {
		return true
	}
	r.reports = slices.Insert(r.reports[:min(len(r.reports), maxRecentReportCount-1)], 0, report)
	return false
}

// StateReportStore is a Backend that keeps evidence for promotions.
type StateReportStore interface {
	// StoreStateReport returns once the node has stored or ignored the report.
	StoreStateReport(context.Context, command.StateReport) error
}

// StateSigner is a Backend that vouches for the state IDs of its responses.
type StateSigner interface {
	// SignState returns zero if the node has no key for generation. It may be called from any goroutine.
	SignState(generation base.Generation, id base.StateID) uint64
}

// announceStateSignature requires the mutex of the writer.
func (s *session) announceStateSignature(response *command.Response) {
	announced := &s.announcedState
	if response.StateID == 0 || announced.Signature != 0 && response.StateID == announced.StateID && response.Generation == announced.Generation {
		return
	}
	signer, isSigner := s.server.backend.(StateSigner)
	if !isSigner {
		return
	}
	if signature := signer.SignState(response.Generation, response.StateID); signature != announced.Signature {
		*announced = command.StateReport{Generation: response.Generation, StateID: response.StateID, Signature: signature}
		s.writer.buffer = appendHeader(s.writer.buffer, kindStateSignature, signature)
	}
}

// SendStateReport delivers report over a new connection, and returns once the node has processed it. Closing
// connection interrupts it. isDuplicate means that the other nodes do not need this client's report urgently.
func SendStateReport(connection net.Conn, report command.StateReport) (isDuplicate bool, err error) {
	if err := ExchangeHello(connection, report.ClusterID); err != nil {
		return false, err
	}
	frame := appendHeader(nil, kindStateReport, duplicateReportTag)
	frame = codec.AppendUvarint(codec.AppendUvarint(frame, report.Generation), report.StateID)
	if report.Signature != 0 { // Only a cluster of version 6 has one, and can decode it.
		frame = codec.AppendUint64(frame, report.Signature)
	}
	if _, err := connection.Write(setPayloadSize(frame, 0)); err != nil {
		return false, err
	}
	for {
		var data [headerSize]byte
		if _, err := io.ReadFull(connection, data[:]); err != nil {
			return false, err
		}
		switch header := decodeHeader(data[:]); header {
		case frameHeader{kind: kindPong}:
		case frameHeader{kind: kindStateReport}, frameHeader{kind: kindStateReport, tag: duplicateReportTag}:
			return header.tag == duplicateReportTag, nil
		default:
			return false, fmt.Errorf("%w: frame kind=%d, expected the confirmation of a state report", codec.ErrMalformed, header.kind)
		}
	}
}

// readStateReport discards the report of a client without the write role: no write of its own is at risk, so it
// has no say in a verdict.
func (s *session) readStateReport(header frameHeader) error {
	if header.payloadSize > maxStateReportSize {
		return fmt.Errorf("%w: state report size=%d exceeds %d", codec.ErrMalformed, header.payloadSize, maxStateReportSize)
	}
	payload, err := s.reader.readPayload(header.payloadSize)
	if err != nil {
		return err
	}
	reader := codec.MakeReader(payload)
	report := command.StateReport{
		ClusterID:      s.clusterID,
		Generation:     base.Generation(reader.ReadBounded(math.MaxUint32)),
		StateID:        base.StateID(reader.ReadUvarint()),
		NeedsSignature: s.guard.identity.NeedsSignedReports,
	}
	if reader.GetRemaining() > 0 {
		report.Signature = reader.ReadUint64()
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	isDuplicate := !s.guard.mayWrite // Every other node would discard the report too.
	if store, isStore := s.server.backend.(StateReportStore); isStore && s.guard.mayWrite {
		s.detachReader()
		ctx, cancel := context.WithTimeout(context.Background(), s.server.transferTimeout)
		defer cancel()
		if err := store.StoreStateReport(ctx, report); err != nil {
			return err
		}
		isDuplicate = s.server.recentReports.addReport(report)
	}
	var tag uint64
	if isDuplicate && header.tag == duplicateReportTag {
		tag = duplicateReportTag
	}
	s.writer.sendEmptyFrame(kindStateReport, tag)
	return nil
}
