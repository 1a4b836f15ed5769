package controlpb

import (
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
	return &Envelope{AdminResponse: message}
}
