package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const aggregatorProbeTimeout = 5 * time.Second

// probeAggregator opens a new connection. Any response, also a refusal, shows which aggregator listens at address.
func (c Config) probeAggregator(name, address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), aggregatorProbeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+protocol.RouteHealth.FormatPath(), http.NoBody)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := c.newHTTPClient(identity.RoleAggregator).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if actual := response.TLS.PeerCertificates[0].Subject.CommonName; actual != name {
		return fmt.Errorf("the certificate of %s answers there, expected that of %s", actual, name)
	}
	return nil
}
