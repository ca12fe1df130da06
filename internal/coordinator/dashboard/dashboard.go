// Package dashboard is the operator's status page. Coordinators serve it behind mutual TLS, and Proxy makes it
// available to a browser that holds no certificate. The page loads nothing from any other origin.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"strings"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wallclock"
)

const (
	// Path is where coordinators serve the page. The caller admits only the operator.
	Path = "/dashboard/"

	reportFile     = "report.json"
	assetDirectory = "assets"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// NewHandler serves the page under Path. Without a quorum, getStatus returns an error and the replicas' own status,
// which the page receives with HTTP status 503.
func NewHandler(getStatus func(context.Context) (protocol.Status, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setSecurityHeaders(writer.Header())
		name := strings.TrimPrefix(request.URL.Path, Path)
		if name != reportFile {
			http.ServeFileFS(writer, request, assets, path.Join(assetDirectory, name))
			return
		}
		status, err := getStatus(request.Context())
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(writer).Encode(health.NewReport(status, err == nil, wallclock.Now())) // The page retries after a failed write.
	})
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
}
