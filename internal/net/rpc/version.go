package rpc

import (
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"

	"github.com/puvela/twinkv/internal/core/version"
)

// userAgentFormat has the highest cluster version that the caller supports. gRPC appends its own name.
const userAgentFormat = "twinkv-cluster-version/%d"

// GetCallerVersion returns the highest cluster version that the caller of a gRPC handler supports. Binaries up to
// version.V3 state none.
func GetCallerVersion(ctx context.Context) version.Version {
	for _, userAgent := range metadata.ValueFromIncomingContext(ctx, "user-agent") {
		var stated version.Version
		if _, err := fmt.Sscanf(userAgent, userAgentFormat, &stated); err == nil {
			return stated
		}
	}
	return version.V3
}
