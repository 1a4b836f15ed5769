// Package stream implements the Go client's batching protocol: pipelined requests and unordered
// responses, matched by tag, over one connection. Frames that are produced close together share a write.
//
// A frame is its payload size (4 bytes), its kind (1 byte), a tag (8 bytes) and the payload. Each side
// starts with a hello frame. The server answers every request exactly once while the connection lasts,
// validates it first, and bounds the memory that each connection and all connections together hold.
package stream

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

const (
	// protocolVersion is the tag of a hello frame.
	protocolVersion = 1
	headerSize      = 13
	// maxPayloadSize leaves room for the fields around the largest Command or Page.
	maxPayloadSize = command.MaxRequestSize + 1<<10
)

type frameKind uint8

const (
	// kindHello has the cluster ID as its payload from a client, and no payload from a server.
	kindHello frameKind = iota + 1
	// kindPing asks for a kindPong, which a server may also send unasked.
	kindPing
	kindPong
	kindCommand
	kindQuery
	kindResponse
	// kindStateReport has a generation, a state ID and any signature from a client. The server confirms it without a payload.
	kindStateReport
	// kindMaxWriteStall has, as its tag, the Response.MaxWriteStall of all later responses in nanoseconds.
	kindMaxWriteStall
	// kindRecoveryToken has, as its tag, the Response.RecoveryToken of all later responses whose tag has tokenTagBit.
	kindRecoveryToken
	// kindStateSignature has, as its tag, the Response.StateSignature of all later responses that have a state ID.
	kindStateSignature
)

const (
	// scopedScanKind replaces command.QueryScan in a query that has a scope.
	scopedScanKind = 0x80 | command.QueryScan
	// extendedScanKind replaces scopedScanKind if the scope has a field of cluster version 6.
	extendedScanKind = 0xC0 | command.QueryScan
)

// expiryTagBit asks a server of cluster version 4 for the expiry times of items. Every server returns a tag
// unchanged, so old and new programs need no negotiation.
const expiryTagBit = 1 << 63

const (
	// deferralTagBit is Request.AllowsDeferral. A server that does not know it waits for the floor.
	deferralTagBit = 1 << 62
	// recoveryTagBits hold Claim.RecoveryID.
	recoveryTagShift = 57
	recoveryTagBits  = deferralTagBit - 1<<recoveryTagShift
	// generationTagBits hold the generation of Claim.Token.
	generationTagShift = 42
	generationTagBits  = 1<<recoveryTagShift - 1<<generationTagShift
	// releaseTagBit is set by every client of cluster version 4 or later. A request without it is refused.
	releaseTagBit = 1 << 41
	// tokenTagBit is set in the writes and gets of a client that can decode kindRecoveryToken.
	tokenTagBit = 1 << 40
	// signatureTagBit is set in every request of a client that can decode kindStateSignature.
	signatureTagBit = 1 << 39
	optionTagBits   = expiryTagBit | deferralTagBit | generationTagBits | releaseTagBit | recoveryTagBits | tokenTagBit | signatureTagBit
	// deferralFlag replaces the encoded Response.BothSites, and precedes the Deferral.
	deferralFlag = 2
	// revivalFlag replaces it for Response.MayBeRevived.
	revivalFlag = 3
	// claimRefusalFlag replaces it too, and precedes Response.ClaimRefusal.
	claimRefusalFlag = 4
)

// The flags that precede the Command of a request. A server of cluster version 4 refuses all but the first as invalid.
const (
	bothSitesFlag = 1 << iota
	// claimFlag means that Claim.Token follows. Otherwise it is the first one of the generation in the tag.
	claimFlag
	// conditionFlag is Claim.IsCondition, and requires claimFlag.
	conditionFlag
)

// The flags that follow the Status of a response. No request of a client of cluster version 4 leads to the second.
const (
	replayedFlag = 1 << iota
	abortedAttemptFlag
)

func encodeResultFlags(result *command.Result) (flags byte) {
	if result.Replayed {
		flags |= replayedFlag
	}
	if result.HasAbortedAttempt {
		flags |= abortedAttemptFlag
	}
	return flags
}

type frameHeader struct {
	payloadSize int
	kind        frameKind
	tag         uint64
}

func decodeHeader(data []byte) frameHeader {
	return frameHeader{
		payloadSize: int(binary.LittleEndian.Uint32(data)),
		kind:        frameKind(data[4]),
		tag:         binary.LittleEndian.Uint64(data[5:]),
	}
}

// appendHeader appends the header of a frame with no payload. setPayloadSize extends the frame.
func appendHeader(buffer []byte, kind frameKind, tag uint64) []byte {
	return codec.AppendUint64(append(buffer, 0, 0, 0, 0, byte(kind)), tag)
}

// setPayloadSize makes the frame at offset start end where buffer ends.
func setPayloadSize(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerSize))
	return buffer
}

func appendClientHello(buffer []byte, clusterID base.ClusterID) []byte {
	return setPayloadSize(codec.AppendUint64(appendHeader(buffer, kindHello, protocolVersion), clusterID), len(buffer))
}

func appendRequest(buffer []byte, request *command.Request) []byte {
	start, kind := len(buffer), kindQuery
	if request.Command != nil {
		kind = kindCommand
	}
	buffer = codec.AppendUvarint(appendHeader(buffer, kind, request.Tag), request.Shard)
	buffer = codec.AppendUvarint(buffer, (request.Timeout+time.Millisecond-1)/time.Millisecond)
	if kind == kindCommand {
		buffer = append(appendWriteOptions(buffer, request), request.Command...)
	} else {
		if scope := request.Query.Scope; scope != nil {
			buffer = appendScanScope(buffer, scope)
		} else {
			buffer = append(buffer, byte(request.Query.Kind))
		}
		buffer = codec.AppendUvarint(buffer, request.Query.Limit)
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, request.Query.Key), request.Query.After)
		if request.RequireBothSites || request.Query.Snapshot != nil {
			buffer = codec.AppendBool(buffer, request.RequireBothSites)
		}
		if request.Query.Snapshot != nil {
			buffer = base.AppendSnapshot(buffer, *request.Query.Snapshot)
		}
	}
	return setPayloadSize(buffer, start)
}

func appendWriteOptions(buffer []byte, request *command.Request) []byte {
	var flags byte
	if request.RequireBothSites {
		flags = bothSitesFlag
	}
	switch claim := request.Claim; {
	case claim.IsCondition:
		return codec.AppendUvarint(append(buffer, flags|claimFlag|conditionFlag), claim.Token)
	case claim.Token != decodeTagClaim(request.Tag).Token:
		return codec.AppendUvarint(append(buffer, flags|claimFlag), claim.Token)
	default:
		return append(buffer, flags)
	}
}

func readWriteOptions(reader *codec.Reader, request *command.Request) {
	flags := reader.ReadUint8()
	request.RequireBothSites, request.Claim = flags&bothSitesFlag != 0, decodeTagClaim(request.Tag)
	switch flags &^ bothSitesFlag {
	case 0:
	case claimFlag, claimFlag | conditionFlag:
		request.Claim.Token = recoverytoken.Token(reader.ReadBounded(uint64(recoverytoken.Max)))
		request.Claim.IsCondition = flags&conditionFlag != 0
	default:
		reader.Fail()
	}
}

// encodeTagClaim returns the bits of a tag for the part of claim that every server reads.
func encodeTagClaim(claim recoverytoken.Claim) uint64 {
	if claim.IsCondition { // Its generation can have any value, and the bits must not be zero.
		return 1 << generationTagShift
	}
	return uint64(claim.Token.GetGeneration())<<generationTagShift&generationTagBits | uint64(claim.RecoveryID)<<recoveryTagShift&recoveryTagBits
}

func decodeTagClaim(tag uint64) recoverytoken.Claim {
	return recoverytoken.Claim{
		Token:      recoverytoken.MakeFirstToken(base.Generation(tag & generationTagBits >> generationTagShift)),
		RecoveryID: recoverytoken.RecoveryID(tag & recoveryTagBits >> recoveryTagShift),
	}
}

// decodeRequest returns a Request that aliases payload.
func decodeRequest(header frameHeader, payload []byte) (command.Request, error) {
	reader := codec.MakeReader(payload)
	request := command.Request{
		Tag:     header.tag,
		Shard:   base.ShardID(reader.ReadBounded(math.MaxUint32)),
		Timeout: time.Duration(reader.ReadBounded(math.MaxUint32)) * time.Millisecond,
	}
	request.AllowsDeferral = header.tag&deferralTagBit != 0
	if header.kind == kindCommand {
		readWriteOptions(&reader, &request)
		request.Command = reader.ReadFixed(reader.GetRemaining())
	} else {
		query := &request.Query
		query.Kind = command.QueryKind(reader.ReadUint8())
		if query.Kind == scopedScanKind || query.Kind == extendedScanKind {
			query.Kind, query.Scope = command.QueryScan, readScanScope(&reader, query.Kind)
		}
		query.Limit = int(reader.ReadBounded(math.MaxInt32))
		query.Key, query.After = reader.ReadBytes(), reader.ReadBytes()
		if reader.GetRemaining() > 0 { // The remaining fields are optional in a query.
			request.RequireBothSites = reader.ReadBool()
		}
		if reader.GetRemaining() > 0 {
			request.Query.Snapshot = new(base.ReadSnapshot(&reader))
		}
	}
	return request, reader.Finish()
}

// appendScanScope also appends the kind of the query.
func appendScanScope(buffer []byte, scope *command.ScanScope) []byte {
	kind := scopedScanKind
	if scope.MaxSize > 0 || scope.AllowsPlaceholders {
		kind = extendedScanKind
	}
	buffer = appendShards(codec.AppendBytes(codec.AppendBytes(append(buffer, byte(kind)), scope.First), scope.Last), scope.Shards)
	if kind == extendedScanKind {
		buffer = codec.AppendBool(codec.AppendUvarint(buffer, scope.MaxSize), scope.AllowsPlaceholders)
	}
	return buffer
}

func readScanScope(reader *codec.Reader, kind command.QueryKind) *command.ScanScope {
	scope := &command.ScanScope{First: reader.ReadBytes(), Last: reader.ReadBytes(), Shards: readShards(reader)}
	if kind == extendedScanKind {
		scope.MaxSize, scope.AllowsPlaceholders = int(reader.ReadBounded(math.MaxInt32)), reader.ReadBool()
	}
	return scope
}

func appendShards(buffer []byte, shards []base.ShardID) []byte {
	buffer = codec.AppendUvarint(buffer, len(shards))
	for _, shard := range shards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return buffer
}

func readShards(reader *codec.Reader) (shards []base.ShardID) {
	count := reader.ReadCount()
	if count > command.MaxScanShardCount {
		reader.Fail()
		return nil
	}
	shards = slices.Grow(shards, count)
	for range count {
		shards = append(shards, base.ShardID(reader.ReadBounded(math.MaxUint32)))
	}
	return shards
}

func appendResponse(buffer []byte, tag uint64, response *command.Response) []byte {
	start := len(buffer)
	buffer = append(appendHeader(buffer, kindResponse, tag), byte(response.Code))
	buffer = codec.AppendUvarint(buffer, response.Leader)
	buffer = codec.AppendUvarint(buffer, response.Generation)
	buffer = codec.AppendUvarint(buffer, response.TopologyVersion)
	buffer = codec.AppendUvarint(buffer, response.StateID)
	if deferral := response.Deferral; deferral != nil {
		buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, deferralFlag), deferral.Shard), deferral.Epoch)
	} else if response.MayBeRevived {
		buffer = append(buffer, revivalFlag)
	} else if refusal := response.ClaimRefusal; refusal.Age > 0 {
		buffer = append(codec.AppendUvarint(append(buffer, claimRefusalFlag), refusal.Age), byte(refusal.RecoveryID))
	} else {
		buffer = codec.AppendBool(buffer, response.BothSites)
	}
	buffer = append(buffer, byte(response.Result.Status), encodeResultFlags(&response.Result))
	buffer = codec.AppendUvarint(buffer, response.Result.FailedCondition)
	buffer = codec.AppendUvarint(buffer, response.Result.Version)
	// A refusal has no page, so IsEarlyExpiry uses the byte of HasMore.
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, response.Page.HasMore || response.IsEarlyExpiry), len(response.Page.Items))
	for _, item := range response.Page.Items {
		buffer = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, item.Key), item.Value), item.Version)
	}
	// The remaining fields are optional. No request of the first release's client leads to them.
	hasExpiry := slices.ContainsFunc(response.Page.Items, func(item command.Item) bool { return item.Expiry.IsSet() })
	hasExpiry = hasExpiry || response.Result.Parts != "" // Each optional field needs all earlier ones.
	if hasExpiry || response.Result.Counters != "" || len(response.Page.RefusedShards) > 0 {
		buffer = appendShards(codec.AppendBytes(buffer, response.Result.Counters), response.Page.RefusedShards)
	}
	for index := 0; hasExpiry && index < len(response.Page.Items); index++ {
		buffer = response.Page.Items[index].Expiry.AppendTo(buffer)
	}
	if response.Result.Parts != "" {
		buffer = codec.AppendBytes(buffer, response.Result.Parts)
	}
	return setPayloadSize(buffer, start)
}

// decodeResponse overwrites response, reusing its Items, whose keys and values alias payload.
func decodeResponse(payload []byte, response *command.Response) error {
	reader, items := codec.MakeReader(payload), response.Page.Items[:0]
	*response = command.Response{
		Code:            command.Code(reader.ReadUint8()),
		Leader:          base.NodeID(reader.ReadBounded(math.MaxUint16)),
		Generation:      base.Generation(reader.ReadBounded(math.MaxUint32)),
		TopologyVersion: reader.ReadUvarint(),
		StateID:         base.StateID(reader.ReadUvarint()),
	}
	if flag := reader.ReadBounded(claimRefusalFlag); flag == deferralFlag {
		response.Deferral = &command.Deferral{Shard: base.ShardID(reader.ReadBounded(math.MaxUint32)), Epoch: base.ReadEpoch(&reader)}
	} else if flag == claimRefusalFlag {
		response.ClaimRefusal.Age = time.Duration(reader.ReadBounded(math.MaxInt64))
		response.ClaimRefusal.RecoveryID = recoverytoken.RecoveryID(reader.ReadUint8())
	} else {
		response.BothSites, response.MayBeRevived = flag == 1, flag == revivalFlag
	}
	status, flags := command.Status(reader.ReadUint8()), reader.ReadBounded(replayedFlag|abortedAttemptFlag)
	response.Result = command.Result{
		Status:            status,
		Replayed:          flags&replayedFlag != 0,
		HasAbortedAttempt: flags&abortedAttemptFlag != 0,
		FailedCondition:   int(reader.ReadBounded(command.MaxOperationCount)),
		Version:           base.Version(reader.ReadUvarint()),
	}
	response.Page = command.Page{HasMore: reader.ReadBool(), Items: items}
	if response.Code == command.CodeSnapshotExpired {
		response.IsEarlyExpiry, response.Page.HasMore = response.Page.HasMore, false
	}
	for range reader.ReadBounded(command.MaxNodePageItemCount) {
		response.Page.Items = append(response.Page.Items,
			command.Item{Key: reader.ReadBytes(), Value: reader.ReadBytes(), Version: base.Version(reader.ReadUvarint())})
	}
	if reader.GetRemaining() > 0 {
		response.Result.Counters, response.Page.RefusedShards = command.ReadCounters(&reader), readShards(&reader)
	}
	if reader.GetRemaining() > 0 {
		for index := range response.Page.Items {
			response.Page.Items[index].Expiry = command.ReadExpiry(&reader)
		}
	}
	if reader.GetRemaining() > 0 {
		response.Result.Parts = command.ReadParts(&reader)
	}
	return reader.Finish()
}
