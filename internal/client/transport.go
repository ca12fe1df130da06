package client

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
)

// ErrProxyCredentials reports the status 407 of an HTTP proxy.
var ErrProxyCredentials = errors.New("the proxy requires authentication, or refuses the credentials")

// TransportOptions adjust how connections are made.
type TransportOptions struct {
	// Proxy is the URL of an HTTP CONNECT proxy. If it is empty, UseEnvironmentProxy decides.
	Proxy string
	// UseEnvironmentProxy honours HTTPS_PROXY and NO_PROXY. Members and operators set it; cluster nodes do not.
	UseEnvironmentProxy bool
	// DialContext replaces the default dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewHTTPClient returns an HTTP/1.1 client without an overall timeout; each caller bounds its own requests.
func NewHTTPClient(tlsConfig *tls.Config, options TransportOptions) *http.Client {
	transport := &http.Transport{
		TLSClientConfig:     tlsConfig,
		DialContext:         options.DialContext,
		TLSHandshakeTimeout: time.Minute,
		IdleConnTimeout:     90 * time.Second, // below the servers' idle timeout
		MaxIdleConnsPerHost: 256,
		DisableCompression:  true,
		Protocols:           new(http.Protocols),
	}
	transport.Protocols.SetHTTP1(true)
	transport.OnProxyConnectResponse = func(_ context.Context, _ *url.URL, _ *http.Request, response *http.Response) error {
		if response.StatusCode == http.StatusProxyAuthRequired {
			return ErrProxyCredentials
		}
		return nil
	}
	if transport.DialContext == nil {
		transport.DialContext = tcp.Dial
	}
	if options.Proxy != "" {
		transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(options.Proxy) }
	} else if options.UseEnvironmentProxy {
		transport.Proxy = http.ProxyFromEnvironment
	}
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// NewMemberHTTP returns Config.HTTP and Config.CacheHTTP for the member with the given key.
func NewMemberHTTP(key ed25519.PrivateKey, authority digest.Digest, revocations *identity.RevocationList, options TransportOptions) (coordinators, caches *http.Client, err error) {
	coordinatorTLS, coordinatorError := identity.NewMemberTLS(key, authority, identity.RoleCoordinator)
	cacheTLS, cacheError := identity.NewMemberTLS(key, authority, identity.RoleAggregator)
	if err := errors.Join(coordinatorError, cacheError); err != nil {
		return nil, nil, err
	}
	newClient := func(config *tls.Config) *http.Client {
		return revocations.EnforceRevocations(NewHTTPClient(revocations.RefuseRevokedServers(config), options))
	}
	return newClient(coordinatorTLS), newClient(cacheTLS), nil
}
