package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Source is the Admin service of a storage node.
type Source interface {
	ListShards(context.Context, *twinkvv1.ListShardsRequest) (*twinkvv1.ListShardsResponse, error)
	GetUsage(context.Context, *twinkvv1.GetUsageRequest) (*twinkvv1.Usage, error)
}

// New returns the handler of "/" and of the paths below "/dashboard/". The page also reads /v1/status.
func New(source Source) http.Handler {
	mux := http.NewServeMux()
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid name.
	mux.Handle("GET /{$}", http.FileServerFS(files))
	mux.Handle("GET /dashboard/{name}", http.StripPrefix("/dashboard", http.FileServerFS(files)))
	mux.HandleFunc("GET /dashboard/shards", func(writer http.ResponseWriter, request *http.Request) {
		response, err := source.ListShards(request.Context(), &twinkvv1.ListShardsRequest{Lagging: true})
		writeResult(writer, response.GetConditions(), err)
	})
	mux.HandleFunc("GET /dashboard/usage", func(writer http.ResponseWriter, request *http.Request) {
		usage, err := source.GetUsage(request.Context(), &twinkvv1.GetUsageRequest{})
		writeResult(writer, pbjson.Wrap(usage), err)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(writer, request)
	})
}

func writeResult(writer http.ResponseWriter, document any, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store") // The document may hold keys.
	_ = json.NewEncoder(writer).Encode(document)     // It fails only if the viewer has gone.
}
