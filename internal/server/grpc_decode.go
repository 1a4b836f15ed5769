package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

func (f *frontend) registerKVService(grpcServer *grpc.Server, service twinkvv1.KVServer) {
	description := twinkvv1.KV_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		handler := f.wrapKVHandler(method.Handler, method.MethodName == "Commit" || method.MethodName == "Batch")
		description.Methods[index].Handler = f.observer.wrapGRPCHandler(method.MethodName, handler)
	}
	grpcServer.RegisterService(&description, service)
}

// wrapKVHandler ends a refused call before it receives the request, and reserves memory before it decodes one with lists.
func (f *frontend) wrapKVHandler(handler grpc.MethodHandler, hasLists bool) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		if refusal, isRefused := ctx.Value(refusalKey{}).(*client.Error); isRefused {
			return nil, convertCallError(ctx, refusal)
		}
		ctx, cancel := f.awaitAdmission(ctx)
		defer cancel()
		if !hasLists {
			return handler(service, ctx, decode, interceptor)
		}
		memory := newReservation(f.memory)
		defer memory.ReleaseAll()
		return handler(service, ctx, func(request any) error {
			var opaque emptypb.Empty // It keeps the whole encoding as unknown fields.
			if err := decode(&opaque); err != nil {
				return err
			}
			if err := decodeRequest(opaque.ProtoReflect().GetUnknown(), request.(proto.Message), memory); err != nil {
				return convertCallError(ctx, classifyError(err))
			}
			return nil
		}, interceptor)
	}
}

func decodeRequest(encoded []byte, request proto.Message, memory *reservation) error {
	ownCount, totalCount := countListElements(encoded, request.ProtoReflect().Descriptor())
	// The handlers check each list. A transaction has two.
	if err := command.CheckLimit("count of operations, conditions and writes", ownCount, 2*client.MaxOperationCount); err != nil {
		return err
	}
	if err := command.CheckLimit("total count of operations, conditions and writes", totalCount, jsonapi.MaxBatchElementCount); err != nil {
		return err
	}
	if err := memory.addBytes(int64(len(encoded) + totalCount*jsonapi.DecodedElementSize)); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, request)
}

// countListElements counts the elements of the repeated message fields of an encoded message, without and with those of
// nested messages. descriptor must not be recursive. It stops at a malformed field, as decoding does.
func countListElements(encoded []byte, descriptor protoreflect.MessageDescriptor) (ownCount, totalCount int) {
	for {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return ownCount, totalCount + ownCount
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			_, nestedCount := countListElements(nested, field.Message())
			totalCount += nestedCount
			if field.IsList() {
				ownCount++
			}
		}
		encoded = encoded[size:]
	}
}
