package base

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/codec"
)

// Epoch is the cluster-wide position of a log entry. It never decreases along a log. Each snapshot round
// starts a new one (see package epoch), and so does each async state (see StateID.GetFirstEpoch).
// Entries of the first release have epoch zero.
type Epoch uint64

// MaxEpoch exceeds the epoch of every entry.
const MaxEpoch Epoch = 1 << 60

// epochCounterBits is the width of the part of an epoch that counts snapshot rounds. It lasts 13 years at the highest rate
// of rounds, and 544 years at the usual one. The higher bits count the async states.
const epochCounterBits = 34

// GetFirstEpoch returns the lowest epoch of an entry that a node appends in state s. Each async state raises it above
// every epoch of the earlier states, so an entry's epoch shows whether it was appended before a switch to async.
func (s StateID) GetFirstEpoch() Epoch { return max(Epoch((s+1)/3)<<epochCounterBits, 1) }

// CountAsyncStates returns the number of async states whose first epoch is at most e.
func (e Epoch) CountAsyncStates() uint64 { return uint64(e >> epochCounterBits) }

// Snapshot identifies a consistent state of all shards: the committed entries whose epoch is below Epoch.
// The zero value means none.
type Snapshot struct {
	Cluster ClusterID
	// Generation is part of the identity because the two sites can use one epoch twice around a promotion.
	Generation Generation
	Epoch      Epoch
	// UnixMilli is the wall time at which the round started. It only labels the snapshot.
	UnixMilli int64
}

// ErrInvalidToken reports text that Snapshot.String did not produce.
var ErrInvalidToken = errors.New("invalid snapshot token")

// tokenPrefix names the format of a token.
const tokenPrefix = "s1-"

var tokenEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// IsZero reports whether s identifies no snapshot.
func (s Snapshot) IsZero() bool { return s.Epoch == 0 }

// GetTime returns UnixMilli in UTC.
func (s Snapshot) GetTime() time.Time { return time.UnixMilli(s.UnixMilli).UTC() }

// AppendSnapshot encodes snapshot.
func AppendSnapshot(buffer []byte, snapshot Snapshot) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, snapshot.Cluster), snapshot.Generation)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, snapshot.Epoch), snapshot.UnixMilli)
}

// ReadSnapshot decodes what AppendSnapshot wrote.
func ReadSnapshot(reader *codec.Reader) Snapshot {
	return Snapshot{
		Cluster:    ClusterID(reader.ReadUint64()),
		Generation: Generation(reader.ReadUvarint()),
		Epoch:      ReadEpoch(reader),
		UnixMilli:  int64(reader.ReadUvarint()),
	}
}

// ReadEpoch decodes an unsigned varint, which must be below MaxEpoch.
func ReadEpoch(reader *codec.Reader) Epoch {
	epoch := Epoch(reader.ReadUvarint())
	if epoch >= MaxEpoch {
		reader.Fail()
		return 0
	}
	return epoch
}

// String returns the token of s, which is empty for the zero value. A token has a checksum, because a typing
// error could otherwise name the epoch of an abandoned round, whose state is not consistent.
func (s Snapshot) String() string {
	if s.IsZero() {
		return ""
	}
	data := AppendSnapshot(nil, s)
	return tokenPrefix + tokenEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseSnapshot decodes a token.
func ParseSnapshot(token string) (Snapshot, error) {
	// Encoding the result again checks the prefix, the length and the checksum.
	data, _ := tokenEncoding.DecodeString(strings.TrimPrefix(token, tokenPrefix))
	reader := codec.MakeReader(data)
	snapshot := ReadSnapshot(&reader)
	if snapshot.IsZero() || snapshot.String() != token {
		return Snapshot{}, fmt.Errorf("%w: %.80q is not a token that `twinkv snapshot create` printed", ErrInvalidToken, token)
	}
	return snapshot, nil
}
