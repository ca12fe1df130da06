// Package dashboard serves the operator's status page on loopback, to a browser that holds no certificate.
// The page's files are embedded, so it loads without the cluster and uses no other origin.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
)

const (
	reportFile     = "report.json"
	assetDirectory = "assets"

	// quorumTimeout outlasts one leader election.
	quorumTimeout = 3 * time.Second
	headerTimeout = 10 * time.Second

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

var fileNamePattern = regexp.MustCompile(`^([a-z-]+\.[a-z]+)?$`)

// ReportSource returns the report of the run that selector names. It returns a report together with an error if the cluster has no quorum.
type ReportSource func(ctx context.Context, selector string) (*health.Report, error)

// Server serves the status page to whoever knows its URL.
type Server struct {
	// URL contains a random token. The token is in the path because a cookie would be sent to every local port.
	URL string

	listener  net.Listener
	token     string
	getReport ReportSource
}

// NewServer binds a loopback port; port 0 selects a free one.
func NewServer(port uint16, getReport ReportSource) (*Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	return &Server{URL: fmt.Sprintf("http://%s/%s/", listener.Addr(), token), listener: listener, token: token, getReport: getReport}, nil
}

// ServeRequests answers requests until ctx ends.
func (s *Server) ServeRequests(ctx context.Context) error {
	server := &http.Server{Handler: http.HandlerFunc(s.handleRequest), ReadHeaderTimeout: headerTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) handleRequest(writer http.ResponseWriter, request *http.Request) {
	setSecurityHeaders(writer.Header())
	token, name, hasSeparator := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) != 1 || !hasSeparator:
		http.Error(writer, "open the complete URL that `sparsemerge dashboard` printed; it changes with each start", http.StatusForbidden)
	case request.Method != http.MethodGet || !fileNamePattern.MatchString(name):
		http.NotFound(writer, request)
	case name == reportFile:
		s.serveReport(writer, request)
	default:
		http.ServeFileFS(writer, request, assets, path.Join(assetDirectory, name))
	}
}

func (s *Server) serveReport(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), quorumTimeout)
	defer cancel()
	report, err := s.getReport(ctx, request.URL.Query().Get(protocol.ParameterRun))
	if report == nil {
		status := http.StatusInternalServerError
		if protocol.GetCode(err) == protocol.CodeNotFound {
			status = http.StatusNotFound
		}
		http.Error(writer, err.Error(), status)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	if !report.HasQuorum {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(writer).Encode(report) // The page retries after a failed write.
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
}
