package controlpb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	anypb "google.golang.org/protobuf/types/known/anypb"
)

// MakeAdminResponse returns the answer to the AdminRequest with id: the gRPC status of err, or else response.
func MakeAdminResponse(id uint64, response proto.Message, err error) *Envelope {
	message := &AdminResponse{Id: id}
	if err == nil {
		message.Response, err = anypb.New(response)
	}
	message.Code, message.Message = uint32(status.Code(err)), status.Convert(err).Message()
	if details := status.Convert(err).Proto().GetDetails(); len(details) > 0 {
		message.Response = details[0]
	}
	return &Envelope{AdminResponse: message}
}

// DecodeError returns the argument err of MakeAdminResponse, with its first detail.
func (r *AdminResponse) DecodeError() error {
	decoded := status.New(codes.Code(r.Code), r.Message).Proto()
	if r.Response != nil {
		decoded.Details = []*anypb.Any{r.Response}
	}
	return status.ErrorProto(decoded)
}
