package command

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/codec"
)

// The first byte of the encoded commands of key expiry, which exist from version.V3 on.
const (
	// expiringFormat replaces FormatVersion if a Write has an Expiry.
	expiringFormat = 32
	// stampedFormat is followed by a Stamp, and then by a command for which NeedsStamp holds.
	stampedFormat = 33
	// expirationFormat is followed by a Stamp and Command.DueKeys.
	expirationFormat = 34
)

const (
	// MaxTTL is the longest time to live, about 100 years.
	MaxTTL = 876_000 * time.Hour
	// maxUnixMilli is the end of the year 9999, the last time that RFC 3339 can express.
	maxUnixMilli = 253_402_300_799_999
)

// Expiry says when a key is removed. The zero value means never.
//
// Any other value has a TTL, so no lifetime depends on a wall clock alone. In a Write, the key lasts for TTL, and beyond
// that until ExpiresAt, which may be zero, on the leader's wall clock. In an Item, TTL is at least the rest of the key's
// lifetime, so writing an Item back cannot shorten that lifetime, whatever any clock shows.
type Expiry struct {
	// TTL is in milliseconds, and ExpiresAt in Unix milliseconds.
	TTL, ExpiresAt int64
}

// MakeExpiry rounds ttl up. A zero argument is unset, and an invalid one gives a result that ValidateTransaction refuses.
func MakeExpiry(ttl time.Duration, expiresAt time.Time) Expiry {
	expiry := Expiry{TTL: ttl.Milliseconds() + int64(min(max(ttl%time.Millisecond, -1), 1))}
	if !expiresAt.IsZero() {
		expiry.ExpiresAt = max(expiresAt.UnixMilli(), 1)
	}
	return expiry
}

// IsSet reports whether the key expires.
func (e Expiry) IsSet() bool { return e != Expiry{} }

// GetTTL converts e.TTL.
func (e Expiry) GetTTL() time.Duration { return time.Duration(e.TTL) * time.Millisecond }

// GetTime returns e.ExpiresAt in UTC, or the zero time if that is unset.
func (e Expiry) GetTime() time.Time {
	if e.ExpiresAt == 0 {
		return time.Time{}
	}
	return time.UnixMilli(e.ExpiresAt).UTC()
}

// ParseTTL parses the text of a time to live, such as 90s.
func ParseTTL(text string) (time.Duration, error) {
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 || ttl > MaxTTL {
		return 0, fmt.Errorf("ttl=%.64q, expected a positive duration such as 90s or 720h, of at most %.0fh", text, MaxTTL.Hours())
	}
	return ttl, nil
}

// AppendTo appends the encoding of e.
func (e Expiry) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, e.TTL), e.ExpiresAt)
}

// ReadExpiry is the inverse of Expiry.AppendTo.
func ReadExpiry(reader *codec.Reader) Expiry {
	expiry := Expiry{TTL: int64(reader.ReadBounded(uint64(MaxTTL.Milliseconds()))), ExpiresAt: ReadMilliseconds(reader)}
	if expiry.IsSet() && expiry.TTL == 0 {
		reader.Fail()
	}
	return expiry
}

// ReadMilliseconds reads the varint of a time in milliseconds.
func ReadMilliseconds(reader *codec.Reader) int64 { return int64(reader.ReadBounded(maxUnixMilli)) }

func validateExpiry(write *Write, index int) error {
	switch expiry := write.Expiry; {
	case write.Delete && expiry.IsSet():
		return fmt.Errorf("%w: write index=%d is a delete with a ttl", ErrInvalid, index)
	case expiry.TTL < 0 || expiry.TTL > MaxTTL.Milliseconds():
		return fmt.Errorf("%w: write index=%d has ttl=%dms, expected a positive duration of at most %.0fh",
			ErrInvalid, index, expiry.TTL, MaxTTL.Hours())
	case expiry.ExpiresAt < 0 || expiry.ExpiresAt > maxUnixMilli:
		return fmt.Errorf("%w: write index=%d has expires_at=%s, expected a year from 1970 to 9999", ErrInvalid, index, expiry.GetTime())
	case expiry.IsSet() && expiry.TTL == 0:
		return fmt.Errorf("%w: write index=%d has expires_at=%s but no ttl, so a wrong clock could remove its key early",
			ErrInvalid, index, expiry.GetTime().Format(time.RFC3339))
	default:
		return nil
	}
}

// HasExpiry reports whether one of c.Writes has an Expiry.
func (c *Command) HasExpiry() bool {
	for index := range c.Writes {
		if c.Writes[index].Expiry.IsSet() {
			return true
		}
	}
	return false
}

// Stamp has the clock readings of the leader that appended a command, in milliseconds. The zero value is no Stamp.
type Stamp struct {
	// Monotonic is positive. Only readings of one term can be compared.
	Monotonic int64
	WallTime  int64
}

func (s Stamp) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, s.Monotonic), min(max(s.WallTime, 0), maxUnixMilli))
}

// ResolveExpiry sets both fields of the expiry of a write in a command with s. It leaves the zero value unchanged.
func (s Stamp) ResolveExpiry(expiry Expiry) Expiry {
	if expiry.ExpiresAt != 0 {
		expiry.TTL = min(max(expiry.TTL, expiry.ExpiresAt-s.WallTime), MaxTTL.Milliseconds())
	} else if expiry.TTL != 0 {
		expiry.ExpiresAt = min(s.WallTime+expiry.TTL, maxUnixMilli)
	}
	return expiry
}

func readStamp(reader *codec.Reader) Stamp {
	stamp := Stamp{Monotonic: ReadMilliseconds(reader), WallTime: ReadMilliseconds(reader)}
	if stamp.Monotonic == 0 {
		reader.Fail()
	}
	return stamp
}

// IsClientCommand reports whether data is an encoded Command with Writes, before any AddStamp.
func IsClientCommand(data []byte) bool {
	return len(data) > 0 && (data[0] == FormatVersion || data[0] == expiringFormat)
}

// NeedsStamp reports whether the encoded command in data has an Expiry. It may enter a log only through AddStamp.
func NeedsStamp(data []byte) bool {
	if !IsReapplication(data) {
		return len(data) > 0 && data[0] == expiringFormat || hasStepsFormat(data, expiringStepsFlag) || isCommitWithExpiry(data)
	}
	decoded, _ := DecodeReapplication(data)
	return decoded.HasExpiry()
}

// AddStamp returns a copy of the encoded command in data that has stamp.
func AddStamp(data []byte, stamp Stamp) []byte {
	const maxPrefixSize = 16
	return append(stamp.appendTo(append(make([]byte, 0, maxPrefixSize+len(data)), stampedFormat)), data...)
}

// HasStamp reports whether the encoded command in data advances the expiry clock.
func HasStamp(data []byte) bool {
	return len(data) > 0 && (data[0] == stampedFormat || data[0] == expirationFormat)
}

// cutStamp is the inverse of AddStamp. It returns any other data unchanged.
func cutStamp(data []byte) (Stamp, []byte) {
	if len(data) == 0 || data[0] != stampedFormat {
		return Stamp{}, data
	}
	reader := codec.MakeReader(data[1:])
	if stamp := readStamp(&reader); reader.GetError() == nil {
		return stamp, reader.ReadFixed(reader.GetRemaining())
	}
	return Stamp{}, data
}

// ComputeFingerprint returns the hash of an encoded command without its Stamp, which differs between attempts.
func ComputeFingerprint(data []byte) uint64 {
	_, data = cutStamp(data)
	return xxhash.Sum64(data)
}

// DueKey names a key whose lifetime has ended, unless a later write has changed its Deadline.
type DueKey struct {
	Key []byte
	// Deadline is a reading of the shard's expiry clock.
	Deadline int64
}

// AppendExpiration appends the encoding of a Command with IsExpiration.
func AppendExpiration(buffer []byte, stamp Stamp, keys []DueKey) []byte {
	buffer = codec.AppendUvarint(stamp.appendTo(append(buffer, expirationFormat)), len(keys))
	for _, due := range keys {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, due.Key), due.Deadline)
	}
	return buffer
}

func readDueKeys(reader *codec.Reader, keys []DueKey) []DueKey {
	for range readOperationCount(reader) {
		due := DueKey{Key: reader.ReadBytes(), Deadline: ReadMilliseconds(reader)}
		if len(due.Key) == 0 || due.Deadline == 0 {
			reader.Fail()
		}
		keys = append(keys, due)
	}
	return keys
}
