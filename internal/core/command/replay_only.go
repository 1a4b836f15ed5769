package command

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// replayOnlyFormat exists from version.V5 on. The fields of a ReplayOnly follow it.
const replayOnlyFormat = 48

// ReplayOnly is a client's command whose recovery token was outdated. It writes no key: its result is the earlier one of its
// request ID, or else StatusRecoveryTokenChanged.
type ReplayOnly struct {
	// Token is that of the leader that appended the entry.
	Token recoverytoken.Token
	// Command is the encoded command of the client.
	Command []byte
}

// Encode returns the data of a log entry.
func (r ReplayOnly) Encode() []byte {
	buffer := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(r.Command)), replayOnlyFormat)
	return append(codec.AppendUvarint(buffer, r.Token), r.Command...)
}

// DecodeReplayOnly returns nil unless data is the result of ReplayOnly.Encode.
func DecodeReplayOnly(data []byte) *ReplayOnly {
	reader := codec.MakeReader(data)
	if reader.ReadUint8() != replayOnlyFormat {
		return nil
	}
	return readReplayOnly(&reader)
}

func readReplayOnly(reader *codec.Reader) *ReplayOnly {
	decoded := &ReplayOnly{Token: recoverytoken.Token(reader.ReadUvarint())}
	if decoded.Command = reader.ReadFixed(reader.GetRemaining()); !IsClientCommand(decoded.Command) {
		reader.Fail()
		return nil
	}
	return decoded
}
