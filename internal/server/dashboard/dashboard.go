// Package dashboard serves the web page that shows whether the data is in both sites. The page is embedded,
// loads nothing from other origins, inserts data only as text, and needs only the node that serves it.
package dashboard

import (
	"context"
	"embed"
	"io/fs"
	"net/http"

	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/dashboard/dashboardpb"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Source is a running storage node.
type Source interface {
	// GetTopology returns nil before the node is admitted.
	GetTopology() *topology.Topology
	GetLeaderStates(context.Context) ([]node.LeaderState, error)
}

// Dashboard is the http.Handler of "/" and of the paths below "/dashboard/". The page also reads /v1/status.
type Dashboard struct {
	source Source
	tls    security.ConfigSource
	mux    *http.ServeMux
	survey surveyCache
}

// New returns the Dashboard of source. It calls other nodes with tls, which is nil for plaintext.
func New(source Source, tls security.ConfigSource) *Dashboard {
	d := &Dashboard{source: source, tls: tls, mux: http.NewServeMux()}
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid name.
	d.mux.Handle("GET /{$}", http.FileServerFS(files))
	d.mux.Handle("GET /dashboard/{name}", http.StripPrefix("/dashboard", http.FileServerFS(files)))
	d.mux.HandleFunc("GET /dashboard/survey", d.serveSurvey)
	return d
}

// Register adds the gRPC service that the dashboards of other nodes call.
func (d *Dashboard) Register(server *grpc.Server) {
	dashboardpb.RegisterDashboardServer(server, &levelService{source: d.source})
}

func (d *Dashboard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-cache")
	d.mux.ServeHTTP(writer, request)
}
