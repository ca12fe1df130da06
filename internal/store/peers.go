package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
)

// PathPrefix starts the path of every route of NewHandler.
const PathPrefix = "/v1/store/"

const (
	routeAssignment protocol.Route = "PUT /v1/store/assignment"        // placement.Assignment -> placement.Report
	routeAddPayload protocol.Route = "POST /v1/store/payloads"         // the input of writePayload -> the instance
	routeGetPayload protocol.Route = "GET /v1/store/payloads/{digest}" // bytes
	routeProbe      protocol.Route = "GET /v1/store/probe"             // an empty response

	readProgressTimeout = 10 * time.Second
	silenceMemory       = time.Minute
	maximumReplySize    = 1 << 20
)

var (
	// ErrLost reports that every store has answered that it lacks a payload.
	ErrLost = errors.New("no store has the payload")

	errNotFound = errors.New("not found")
)

// NewHandler serves the coordinators and the other stores. The caller must hold a lease for each request.
func (s *Store) NewHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(route protocol.Route, allowsAggregators bool, serve func(http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(string(route), func(writer http.ResponseWriter, request *http.Request) {
			peer := s.config.Credentials.IdentifyPeer(request.TLS)
			if peer.Replica == 0 || peer.Role != identity.RoleCoordinator && !allowsAggregators {
				http.Error(writer, fmt.Sprintf("%q may not call %s", peer.Name, route), http.StatusForbidden)
			} else if err := serve(writer, request); errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrCorrupt) {
				http.Error(writer, err.Error(), http.StatusNotFound)
			} else if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	handle(routeAssignment, false, func(writer http.ResponseWriter, request *http.Request) error {
		var assignment placement.Assignment
		if err := json.NewDecoder(request.Body).Decode(&assignment); err != nil {
			return err
		}
		return json.NewEncoder(writer).Encode(s.ApplyAssignment(assignment))
	})
	handle(routeAddPayload, true, func(writer http.ResponseWriter, request *http.Request) error {
		if err := s.acceptCopy(request.Context(), request.Body, request.ContentLength-int64(len(digest.Digest{}))); err != nil {
			return err
		}
		_, err := io.WriteString(writer, s.instance)
		return err
	})
	handle(routeProbe, true, func(http.ResponseWriter, *http.Request) error { return nil })
	handle(routeGetPayload, true, s.servePayload)
	return mux
}

func (s *Store) acceptCopy(ctx context.Context, source io.Reader, size int64) error {
	if _, err := s.waitForRegistration(ctx); err != nil {
		return err
	}
	return s.writePayload(source, size)
}

func (s *Store) servePayload(writer http.ResponseWriter, request *http.Request) error {
	name, err := digest.ParseHex(request.PathValue("digest"))
	if err != nil {
		return err
	}
	file, err := s.OpenPayload(name)
	if err != nil {
		return err
	}
	defer file.Close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", time.Time{}, file)
	return nil
}

// callStore returns a response with status 200, and its sender. The caller must close its body.
func (s *Store) callStore(ctx context.Context, address, method, path string, body io.Reader, size int64) (*http.Response, identity.Peer, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, body)
	if err != nil {
		return nil, identity.Peer{}, err
	}
	if request.ContentLength = size; method == routeAddPayload.GetMethod() {
		request.Header.Set(protocol.HeaderHeartbeat, "1")
	}
	response, err := s.config.Client.Do(request)
	if err != nil {
		return nil, identity.Peer{}, err
	}
	peer := s.config.Credentials.IdentifyPeer(response.TLS)
	if peer.Replica != 0 && response.StatusCode == http.StatusOK {
		return response, peer, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 512)) // The status is the error; the text only explains it.
	err = errors.New(strconv.Quote(string(bytes.TrimSpace(text))))
	if peer.Replica == 0 {
		err = errors.New("its certificate names no replica")
	} else if response.StatusCode == http.StatusNotFound {
		err = errNotFound
	}
	return nil, peer, fmt.Errorf("%s at %s answered %s: %w", peer.Name, address, response.Status, err)
}

// ExchangeAssignment sends an assignment to the store at address and returns its response. A zero assignment only reads that.
func (s *Store) ExchangeAssignment(ctx context.Context, address string, assignment placement.Assignment) (result placement.Response, err error) {
	content, err := json.Marshal(assignment)
	if err != nil {
		return result, err
	}
	response, peer, err := s.callStore(ctx, address, routeAssignment.GetMethod(), routeAssignment.FormatPath(), bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(io.LimitReader(response.Body, maximumReplySize)); err != nil {
		return result, err
	}
	result = placement.Response{Name: peer.Name, Address: address, Replica: peer.Replica}
	return result, json.Unmarshal(content, &result.Report)
}

// hasMajorityOfCopies reports whether a majority of the replicas has an intact file of an update. stores are as in placement.Payload.
func (s *Store) hasMajorityOfCopies(ctx context.Context, name digest.Digest, stores []string) bool {
	ctx, cancel := context.WithTimeout(ctx, copySilenceTimeout)
	defer cancel()
	directory, results := s.GetDirectory(), make(chan error, len(stores))
	for _, storeName := range stores {
		go func() {
			source, _ := directory.FindStore(storeName) // A store that is not listed has no address, and its request fails.
			response, _, err := s.callStore(ctx, source.Address, http.MethodHead, routeGetPayload.FormatPath(name), nil, 0)
			if err == nil {
				err = response.Body.Close()
			}
			results <- err
		}()
	}
	copyCount := 0
	for range stores {
		if <-results == nil {
			copyCount++
		}
		if directory.IsMajority(copyCount) {
			return true
		}
	}
	return false
}

// ReadPayload returns the verified content of an update from the nearest store that has it.
func (s *Store) ReadPayload(ctx context.Context, directory placement.Directory, payload placement.Payload) ([]byte, error) {
	content, err := s.files.ReadBlob(payload.Digest)
	if err == nil {
		return content, nil
	}
	err = s.readFromSources(ctx, directory, payload, func(source io.Reader, size int64) error {
		content = make([]byte, size)
		if _, err := io.ReadFull(source, content); err != nil {
			return err
		}
		if actual := digest.ComputeSHA256(content); actual != payload.Digest {
			return fmt.Errorf("the content has the digest %s", actual)
		}
		return nil
	})
	return content, err
}

// readFromSources passes the payload from one other store after another to consume, until that succeeds. A store that was
// silent within silenceMemory comes last, and is not asked if the leader cannot reach it either.
func (s *Store) readFromSources(ctx context.Context, directory placement.Directory, payload placement.Payload, consume func(io.Reader, int64) error) error {
	cause, name := ErrLost, s.config.Credentials.Name
	var responsive, silent []placement.Store
	for _, source := range directory.ListSources(payload, name) {
		if silenceTime, wasSilent := s.silenceTimes.Load(source.Name); wasSilent && time.Since(silenceTime.(time.Time)) < silenceMemory {
			silent = append(silent, source)
		} else if source.Name != name {
			responsive = append(responsive, source)
		}
	}
	for index, source := range slices.Concat(responsive, silent) {
		err := fmt.Errorf("%s does not answer", source.Name)
		if index < len(responsive) || !source.IsUnavailable {
			err = s.readFromSource(ctx, source, payload, consume)
		}
		if err == nil || errors.Is(err, blob.ErrWriteFailed) {
			return err
		}
		if networkError, isNetworkError := errors.AsType[net.Error](err); ctx.Err() == nil && (errors.Is(err, wait.ErrNoProgress) || isNetworkError && networkError.Timeout()) {
			s.silenceTimes.Store(source.Name, time.Now())
		}
		// A store that was lost and then removed never answers again.
		if isLacking := errors.Is(err, errNotFound) || source.IsLeaving && source.IsUnavailable; !isLacking {
			cause = err
		}
	}
	return fmt.Errorf("read update %s: %w", payload.Digest, cause)
}

func (s *Store) readFromSource(ctx context.Context, source placement.Store, payload placement.Payload, consume func(io.Reader, int64) error) error {
	ctx, timer, cancel := wait.WithProgressTimeout(ctx, readProgressTimeout)
	defer cancel()
	response, _, err := s.callStore(ctx, source.Address, routeGetPayload.GetMethod(), routeGetPayload.FormatPath(payload.Digest), nil, 0)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.ContentLength != int64(payload.Size) {
		return fmt.Errorf("%s sends %d bytes, expected %d", source.Name, response.ContentLength, payload.Size)
	}
	return consume(timer.ObserveReader(response.Body), response.ContentLength)
}
