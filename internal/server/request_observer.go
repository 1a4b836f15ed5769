package server

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

// RequestObserver takes each finished request. method names a method of the KV service, and code is empty after a success.
// A nil RequestObserver adds no work to a request.
type RequestObserver func(method string, code client.Code, duration time.Duration)

func (observe RequestObserver) wrapHTTPHandler(method string, handle handlerFunc) handlerFunc {
	if observe == nil {
		return handle
	}
	return func(writer http.ResponseWriter, request *http.Request) error {
		start, code := time.Now(), client.Code("")
		err := handle(writer, request)
		if err != nil {
			code = classifyError(err).Code
		}
		observe(method, code, time.Since(start))
		return err
	}
}

func (observe RequestObserver) wrapGRPCHandler(method string, handle grpc.MethodHandler) grpc.MethodHandler {
	if observe == nil {
		return handle
	}
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		start, code := time.Now(), client.Code("")
		response, err := handle(service, ctx, decode, interceptor)
		if err != nil {
			code = cmp.Or(findErrorCode(err), client.CodeInvalid) // The library's own errors are of a message that did not arrive intact.
		}
		observe(method, code, time.Since(start))
		return response, err
	}
}

// findErrorCode returns the code in a result of convertToStatus, or else an empty one.
func findErrorCode(err error) client.Code {
	for _, detail := range status.Convert(err).Details() {
		if failure, found := detail.(*twinkvv1.Error); found {
			return client.Code(failure.Code)
		}
	}
	return ""
}
