package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const attemptTimeout = 8 * time.Second

// fileNamePattern admits only names directly under Path, so the token gives no access to the operator's API.
var fileNamePattern = regexp.MustCompile(`^([a-z]+\.[a-z]+)?$`)

// Proxy serves the status page on loopback to whoever knows its URL. It holds the operator's certificate, and fails
// over between coordinators.
type Proxy struct {
	// URL contains a random token. The token is in the path because a cookie would be sent to every local port.
	URL string

	listener     net.Listener
	token        string
	client       *http.Client
	coordinators []string
	preferred    atomic.Int64
}

type upstreamResponse struct {
	status      int
	contentType string
	content     []byte
}

// ListenProxy binds a loopback port; port 0 selects a free one. client must present the operator's certificate.
func ListenProxy(port uint16, client *http.Client, coordinators []string) (*Proxy, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	return &Proxy{
		URL: fmt.Sprintf("http://%s/%s/", listener.Addr(), token), listener: listener, token: token, client: client, coordinators: coordinators,
	}, nil
}

// Serve answers requests until ctx ends.
func (p *Proxy) Serve(ctx context.Context) error {
	server := &http.Server{Handler: http.HandlerFunc(p.handleRequest), ReadHeaderTimeout: attemptTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(p.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *Proxy) handleRequest(writer http.ResponseWriter, request *http.Request) {
	setSecurityHeaders(writer.Header())
	token, name, hasSeparator := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if subtle.ConstantTimeCompare([]byte(token), []byte(p.token)) != 1 || !hasSeparator {
		http.Error(writer, "open the complete URL that `sparsemerge dashboard` printed", http.StatusForbidden)
		return
	}
	if request.Method != http.MethodGet || !fileNamePattern.MatchString(name) {
		http.NotFound(writer, request)
		return
	}
	response, err := p.fetchFromCluster(request.Context(), name)
	if err != nil {
		http.Error(writer, "no coordinator answers:\n"+err.Error(), http.StatusBadGateway)
		return
	}
	writer.Header().Set("Content-Type", response.contentType)
	writer.WriteHeader(response.status)
	_, _ = writer.Write(response.content) // The page retries after a failed write.
}

// fetchFromCluster returns the response of a coordinator that has a quorum, or else of any that answers.
func (p *Proxy) fetchFromCluster(ctx context.Context, name string) (*upstreamResponse, error) {
	var fallback *upstreamResponse
	var failures error
	first := int(p.preferred.Load())
	for offset := range p.coordinators {
		index := (first + offset) % len(p.coordinators)
		response, err := p.fetchFromCoordinator(ctx, p.coordinators[index], name)
		switch {
		case err != nil:
			failures = errors.Join(failures, err)
		case response.status == http.StatusServiceUnavailable:
			fallback = response
		default:
			p.preferred.Store(int64(index))
			return response, nil
		}
	}
	if fallback == nil {
		return nil, failures
	}
	return fallback, nil
}

func (p *Proxy) fetchFromCoordinator(ctx context.Context, address, name string) (*upstreamResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+Path+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return &upstreamResponse{status: response.StatusCode, contentType: response.Header.Get("Content-Type"), content: content}, err
}
