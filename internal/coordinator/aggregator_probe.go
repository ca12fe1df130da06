package coordinator

import (
	"context"
	"net/http"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const aggregatorProbeTimeout = 5 * time.Second

// probeAggregator opens a new connection. Any response, also a refusal, shows that an aggregator listens at address.
func (c Config) probeAggregator(address string) error {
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
	return response.Body.Close()
}
