package cmdutil

import (
	"context"

	"google.golang.org/grpc"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Environment is how a command reaches running nodes and the stores of stopped ones. A simulation replaces it in order
// to run the commands against its own nodes.
type Environment struct {
	// DialOptions are added to every gRPC connection.
	DialOptions   []grpc.DialOption
	ConnectClient func(context.Context, client.Options) (*client.Client, error)
	// FindSources locates the stores that `dr reconcile` and `dr import` read.
	FindSources func(directories []string) ([]offline.Source, error)
	// JobPartSize, unless it is zero, is the size of the parts that `restore`, `revert` and `dr reconcile apply` stage.
	JobPartSize int
}
