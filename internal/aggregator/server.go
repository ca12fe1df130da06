package aggregator

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
)

// ServerConfig configures one aggregator process.
type ServerConfig struct {
	// Address is the host:port at which coordinators reach Handler.
	Address string
	// Coordinators are the initial coordinator addresses; heartbeat replies add the current ones.
	Coordinators []string
	// Client reaches the coordinators, and PeerClient the other aggregators.
	Client, PeerClient *http.Client
	// LinkMbit is the capacity that the cache announces.
	LinkMbit float64
	Logger   *slog.Logger
}

// Server merges the shards that coordinators send to it.
type Server struct {
	config       ServerConfig
	coordinators *coordinatorSet
	cache        *downloadCache

	mutex sync.Mutex
	// sessions holds the idle sessions, least recently used first. A request takes its session out.
	sessions []serverSession
}

type serverSession struct {
	id          string
	accumulator *shard.Accumulator
}

// NewServer returns a server. The caller serves NewHandler and calls RunHeartbeats.
func NewServer(config ServerConfig) *Server {
	coordinators := &coordinatorSet{records: map[string]coordinatorRecord{}}
	return &Server{config: config, coordinators: coordinators, cache: newDownloadCache(config, coordinators)}
}

// NewHandler serves shard.UpdatesPath and shard.SumsPath. The caller admits only coordinators.
func (s *Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+shard.UpdatesPath, s.handleSession(s.addUpdates))
	mux.Handle("POST "+shard.SumsPath, s.handleSession(writeSums))
	return mux
}

func (s *Server) handleSession(handle func(http.ResponseWriter, *http.Request, serverSession) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		session, err := s.takeSession(request)
		if err == nil {
			err = handle(writer, request, session)
		}
		if errors.Is(err, shard.ErrSessionLost) {
			http.Error(writer, err.Error(), http.StatusConflict)
		} else if err != nil {
			s.config.Logger.Warn("merge request failed", "error", err)
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	}
}

// takeSession gives the request exclusive use of its session, which is new if it presumes no update.
func (s *Server) takeSession(request *http.Request) (serverSession, error) {
	query, err := shard.ParseSessionQuery(request.URL.Query())
	if err != nil {
		return serverSession{}, err
	}
	if query.UpdateCount == 0 {
		partitioning, err := codec.NewPartitioning(query.ParameterCount)
		if err != nil {
			return serverSession{}, err
		}
		if query.Partitions.First >= query.Partitions.End || query.Partitions.End > partitioning.GetPartitionCount() {
			return serverSession{}, fmt.Errorf("first=%d and end=%d are not a range of the %d partitions", query.Partitions.First, query.Partitions.End, partitioning.GetPartitionCount())
		}
		return serverSession{query.ID, shard.NewAccumulator(partitioning, query.Partitions)}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.sessions, func(session serverSession) bool {
		return session.id == query.ID && session.accumulator.UpdateCount == query.UpdateCount
	})
	if index < 0 {
		return serverSession{}, shard.ErrSessionLost
	}
	session := s.sessions[index]
	s.sessions = slices.Delete(s.sessions, index, index+1)
	return session, nil
}

// keepSession stores session and evicts the least recently used others, so that the sums never
// exceed one adapter. The sessions of one merge are disjoint, so only abandoned ones are evicted.
func (s *Server) keepSession(session serverSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions = append(s.sessions, session)
	remaining := session.accumulator.Partitioning.GetPartitionCount()
	for index, kept := range slices.Backward(s.sessions) {
		if remaining -= kept.accumulator.Partitions.CountPartitions(); remaining < 0 {
			s.sessions = slices.Delete(s.sessions, 0, index+1)
			return
		}
	}
}

func (s *Server) addUpdates(writer http.ResponseWriter, request *http.Request, session serverSession) error {
	limit := shard.BatchSize + shard.GroupSize*(shard.FrameLengthSize+session.accumulator.Partitioning.GetMaximumEncodedSize())
	var body bytes.Buffer
	body.Grow(int(min(max(request.ContentLength, 0), 2*shard.BatchSize)) + bytes.MinRead)
	if _, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, limit)); err != nil {
		return fmt.Errorf("read updates: %w", err)
	}
	payloads, err := shard.SplitFrames(body.Bytes(), shard.MaximumBatchCount)
	if err != nil {
		return err
	}
	if err := session.accumulator.AddPayloads(payloads); err != nil {
		return err
	}
	s.keepSession(session)
	return nil
}

func writeSums(writer http.ResponseWriter, request *http.Request, session serverSession) error {
	encoded := session.accumulator.EncodeSums(request.URL.Query().Has(shard.OmitEmptyParameter))
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, _ = writer.Write(encoded) // A pool that stops reading has the sums from elsewhere.
	return nil
}
