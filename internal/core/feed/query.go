package feed

import (
	"fmt"
	"math"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// The limits of one request and of its result.
const (
	MaxBoundCount = 1024
	MaxShardCount = 1024
	// A Page ends with the item that reaches MaxPageSize bytes.
	MaxPageSize = 1 << 20
)

// Status is the verdict of one node.
type Status uint8

const (
	// StatusOK means that the other fields of the result are valid.
	StatusOK Status = iota
	// StatusUnavailable means that another node may succeed, or this one later.
	StatusUnavailable
	// StatusDisabled means that the node's feed_retention is zero.
	StatusDisabled
	// StatusExpired means that this node does not know the snapshot, or that this replica lacks the records after it. It is
	// final once it applies to all of them.
	StatusExpired
	// StatusLost is final: a forced recovery or a salvage of the shard may have lost changes after the snapshot, or the
	// cluster has lost the history of the snapshot.
	StatusLost
	// StatusDropped is final: a promotion may have taken back changes of the snapshot.
	StatusDropped
	// StatusForeign is final: the snapshot is of another cluster.
	StatusForeign
	statusCount
)

var statusNames = [statusCount]string{"ok", "unavailable", "disabled", "expired", "lost", "dropped", "foreign"}

func (s Status) String() string {
	if s >= statusCount {
		return "status_" + strconv.Itoa(int(s))
	}
	return statusNames[s]
}

func readStatus(reader *codec.Reader) Status {
	return Status(reader.ReadBounded(uint64(statusCount - 1)))
}

func readGeneration(reader *codec.Reader) base.Generation {
	return base.Generation(reader.ReadBounded(math.MaxUint32))
}

// BoundsRequest asks any node for the snapshots that follow After.
type BoundsRequest struct {
	After base.Snapshot
	// IncludesSingleSite also lists the snapshots above the floor.
	IncludesSingleSite bool
}

// MakeQuery returns the query of r, for any shard.
func (r *BoundsRequest) MakeQuery() command.Query {
	return command.Query{Kind: command.QueryFeedBounds, After: codec.AppendBool(base.AppendSnapshot(nil, r.After), r.IncludesSingleSite)}
}

// DecodeBoundsRequest is the inverse of BoundsRequest.MakeQuery.
func DecodeBoundsRequest(query *command.Query) (BoundsRequest, error) {
	reader := codec.MakeReader(query.After)
	request := BoundsRequest{After: base.ReadSnapshot(&reader), IncludesSingleSite: reader.ReadBool()}
	return request, reader.Finish()
}

// Bounds answers a BoundsRequest.
type Bounds struct {
	Status Status
	// Generation is the node's. A consumer must pass it in each ReadRequest, and discard an unfinished Window when it changes.
	Generation base.Generation
	// Snapshots are the next ones, oldest first. The first can be of earlier generations. There are none while the feed pauses.
	Snapshots []base.Snapshot
	// No promotion takes back BoundsRequest.After, or one of Snapshots, if its epoch is at most SafeEpoch.
	SafeEpoch base.Epoch
	// Newest is the node's newest snapshot, which can be above the floor.
	Newest base.Snapshot
}

// MarkDiverged adds to StatusExpired that the node's history has passed the epoch of after without having that snapshot. It uses
// a field that consumers of version.V5 ignore with that status.
func (b *Bounds) MarkDiverged(after base.Snapshot) { b.Snapshots = []base.Snapshot{after} }

// IsDiverged reports whether the node has called MarkDiverged.
func (b *Bounds) IsDiverged() bool { return b.Status == StatusExpired && len(b.Snapshots) > 0 }

// SetKeptSnapshot adds to StatusDropped the last earlier snapshot that the promotions have kept. It uses a field that consumers
// of version.V5 ignore with that status.
func (b *Bounds) SetKeptSnapshot(kept base.Snapshot) { b.Snapshots = []base.Snapshot{kept} }

// GetKeptSnapshot returns the argument of SetKeptSnapshot, or zero.
func (b *Bounds) GetKeptSnapshot() base.Snapshot {
	if b.Status != StatusDropped || len(b.Snapshots) == 0 {
		return base.Snapshot{}
	}
	return b.Snapshots[0]
}

// MakePage returns the result of the query.
func (b *Bounds) MakePage() command.Page {
	data := codec.AppendUvarint(codec.AppendUvarint([]byte{byte(b.Status)}, b.Generation), b.SafeEpoch)
	data = codec.AppendUvarint(base.AppendSnapshot(data, b.Newest), len(b.Snapshots))
	for _, snapshot := range b.Snapshots {
		data = base.AppendSnapshot(data, snapshot)
	}
	return command.Page{Items: []command.Item{{Value: data}}}
}

func openPage(page command.Page) (reader codec.Reader) {
	if len(page.Items) != 1 {
		reader.Fail()
		return reader
	}
	return codec.MakeReader(page.Items[0].Value)
}

// DecodeBounds is the inverse of Bounds.MakePage.
func DecodeBounds(page command.Page) (Bounds, error) {
	reader := openPage(page)
	bounds := Bounds{Status: readStatus(&reader), Generation: readGeneration(&reader), SafeEpoch: base.ReadEpoch(&reader), Newest: base.ReadSnapshot(&reader)}
	for range reader.ReadBounded(MaxBoundCount) {
		bounds.Snapshots = append(bounds.Snapshots, base.ReadSnapshot(&reader))
	}
	return bounds, reader.Finish()
}

// Window has the transactions that are in the snapshot To, and not in the earlier snapshot From.
type Window struct{ From, To base.Snapshot }

// ShardPosition names the items of Shard from Position on.
type ShardPosition struct {
	Shard    base.ShardID
	Position Position
}

// ReadRequest asks one node for the items of Window in its replicas of Shards.
type ReadRequest struct {
	Window
	// Generation is that of the Bounds that have listed To.
	Generation base.Generation
	// Prefix selects the writes, and the resets that may affect it.
	Prefix []byte
	// OmitsRequestIDs must be set for a consumer that may read only some prefixes.
	OmitsRequestIDs bool
	// NeedsPrimaryCopy excludes the replicas whose entries the primary site may lack. The floor of a controller of version.V5
	// needs that during a switchover.
	NeedsPrimaryCopy bool
	// ShardSizeLimit, unless it is zero, ends each ShardPage with the item that reaches that many bytes.
	ShardSizeLimit int
	Shards         []ShardPosition
}

// MakeQuery returns the query of r, for any shard. Its Key is r.Prefix.
func (r *ReadRequest) MakeQuery() command.Query {
	data := base.AppendSnapshot(base.AppendSnapshot(nil, r.From), r.To)
	data = codec.AppendUvarint(codec.AppendBool(codec.AppendUvarint(data, r.Generation), r.OmitsRequestIDs), r.ShardSizeLimit)
	data = codec.AppendUvarint(codec.AppendBool(data, r.NeedsPrimaryCopy), len(r.Shards))
	for _, shard := range r.Shards {
		data = appendOptionalPosition(codec.AppendUvarint(data, shard.Shard), shard.Position)
	}
	return command.Query{Kind: command.QueryFeedRead, Key: r.Prefix, After: data}
}

func appendOptionalPosition(buffer []byte, position Position) []byte {
	if position == (Position{}) {
		return codec.AppendBool(buffer, false)
	}
	return position.AppendTo(codec.AppendBool(buffer, true))
}

func readOptionalPosition(reader *codec.Reader) Position {
	if !reader.ReadBool() {
		return Position{}
	}
	return ReadPosition(reader)
}

// DecodeReadRequest is the inverse of ReadRequest.MakeQuery. It also checks the order of the Window.
func DecodeReadRequest(query *command.Query) (ReadRequest, error) {
	reader := codec.MakeReader(query.After)
	r := ReadRequest{Window: Window{base.ReadSnapshot(&reader), base.ReadSnapshot(&reader)}, Generation: readGeneration(&reader), Prefix: query.Key}
	r.OmitsRequestIDs, r.ShardSizeLimit = reader.ReadBool(), int(reader.ReadBounded(math.MaxInt32))
	r.NeedsPrimaryCopy = reader.ReadBool()
	for range reader.ReadBounded(MaxShardCount) {
		r.Shards = append(r.Shards, ShardPosition{base.ShardID(reader.ReadBounded(math.MaxUint32)), readOptionalPosition(&reader)})
	}
	if err := reader.Finish(); err != nil {
		return r, err
	}
	if r.From.IsZero() || r.From.Cluster != r.To.Cluster || r.From.Epoch >= r.To.Epoch || r.From.Generation > r.To.Generation {
		return r, fmt.Errorf("%w: snapshot to=%s, expected a later one than from=%s", command.ErrInvalid, r.To, r.From)
	}
	return r, nil
}

// ShardPage has the next items of one shard.
type ShardPage struct {
	Status Status
	// Items are results of Item.AppendTo. A ShardReader decodes them.
	Items []byte
	// Next is zero if Items end the Window.
	Next Position
}

// Page answers a ReadRequest. It is parallel to the first of ReadRequest.Shards, of which it has at least one. The consumer
// must request the others again.
type Page []ShardPage

// MakePage returns the result of the query.
func (p Page) MakePage() command.Page {
	size := 0
	for index := range p {
		size += len(p[index].Items) + 6
	}
	data := codec.AppendUvarint(make([]byte, 0, size+2*PositionSize), len(p))
	for _, shard := range p {
		data = appendOptionalPosition(codec.AppendBytes(append(data, byte(shard.Status)), shard.Items), shard.Next)
	}
	return command.Page{Items: []command.Item{{Value: data}}}
}

// DecodePage is the inverse of Page.MakePage. The result aliases the value in page.
func DecodePage(page command.Page) (Page, error) {
	reader := openPage(page)
	decoded := make(Page, reader.ReadBounded(MaxShardCount))
	for index := range decoded {
		decoded[index] = ShardPage{Status: readStatus(&reader), Items: reader.ReadBytes(), Next: readOptionalPosition(&reader)}
	}
	return decoded, reader.Finish()
}
