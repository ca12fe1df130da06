package aggregator

import (
	"log/slog"
	"net/http"
	"os"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
)

// ServerConfig configures one aggregator process.
type ServerConfig struct {
	// Name is the common name of its certificate, and Address the host:port at which others reach it.
	Name, Address string
	// Coordinators are the initial coordinator addresses; heartbeat replies add the current ones.
	Coordinators []string
	// Client reaches the coordinators, and PeerClient any server.
	Client, PeerClient *http.Client
	// LinkMbit is the capacity that the cache announces.
	LinkMbit float64
	// OpenPayload is nil unless the aggregator is a store.
	OpenPayload func(digest.Digest) (*os.File, error)
	HasLease    func() bool
	Logger      *slog.Logger
	// GetCertificateExpiry may be nil.
	GetCertificateExpiry func() time.Time
}

// Server does the work that the leader assigns to it, and caches downloads.
type Server struct {
	config       ServerConfig
	coordinators *coordinatorSet
	cache        *downloadCache
	worker       *merging.Worker
}

// NewServer returns a server. The caller serves NewHandler and calls RunHeartbeats.
func NewServer(config ServerConfig) *Server {
	coordinators := &coordinatorSet{records: map[string]coordinatorRecord{}}
	return &Server{
		config: config, coordinators: coordinators, cache: newDownloadCache(config, coordinators),
		worker: &merging.Worker{Name: config.Name, Client: config.PeerClient, OpenPayload: config.OpenPayload, ListCoordinators: coordinators.listNearestFirst},
	}
}

// NewHandler serves the leader. The caller admits only coordinators.
func (s *Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(string(shard.RouteMerge), func(writer http.ResponseWriter, request *http.Request) {
		s.worker.ServeSession(writer, request, s.config.HasLease)
	})
	mux.HandleFunc(string(merging.RouteMeasure), s.worker.ServeMeasurements)
	return mux
}
