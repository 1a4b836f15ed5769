package bulk

import (
	"context"
	"io"
)

// NewCancelableReader returns a reader of input that fails once ctx ends. A read of a terminal or a pipe cannot be
// interrupted, so another goroutine waits in it. The caller must close the result.
func NewCancelableReader(ctx context.Context, input io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}
