package stream

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// maxStateReportSize is the size of two varints: the generation and the state ID.
const maxStateReportSize = 15

// StateReportStore is a Backend that keeps evidence for promotions.
type StateReportStore interface {
	// StoreStateReport returns once the node has stored or ignored the report.
	StoreStateReport(context.Context, command.StateReport) error
}

// SendStateReport delivers report over a new connection, and returns once the node has processed it. Closing
// connection interrupts it.
func SendStateReport(connection net.Conn, report command.StateReport) error {
	if err := ExchangeHello(connection, report.ClusterID); err != nil {
		return err
	}
	frame := codec.AppendUvarint(codec.AppendUvarint(appendHeader(nil, kindStateReport, 0), report.Generation), report.StateID)
	if _, err := connection.Write(setPayloadSize(frame, 0)); err != nil {
		return err
	}
	for {
		var data [headerSize]byte
		if _, err := io.ReadFull(connection, data[:]); err != nil {
			return err
		}
		switch header := decodeHeader(data[:]); header {
		case frameHeader{kind: kindPong}:
		case frameHeader{kind: kindStateReport}:
			return nil
		default:
			return fmt.Errorf("%w: frame kind=%d, expected the confirmation of a state report", codec.ErrMalformed, header.kind)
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
		ClusterID:  s.clusterID,
		Generation: base.Generation(reader.ReadBounded(math.MaxUint32)),
		StateID:    base.StateID(reader.ReadUvarint()),
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if store, isStore := s.server.backend.(StateReportStore); isStore && s.canWrite {
		ctx, cancel := context.WithTimeout(context.Background(), s.server.transferTimeout)
		defer cancel()
		if err := store.StoreStateReport(ctx, report); err != nil {
			return err
		}
	}
	s.writer.sendEmptyFrame(kindStateReport, 0)
	return nil
}
