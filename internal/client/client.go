// Package client calls the coordinators: it fails over between replicas, retries, resumes downloads and verifies
// everything that the cluster signs. Every call is idempotent, and by default is retried until its context ends.
package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	initialStallTimeout = 2 * time.Second
	maximumStallTimeout = time.Minute
	// The first fastAttemptCount attempts outlast a leader election at a short interval.
	fastAttemptCount   = 40
	fastRetryInterval  = 200 * time.Millisecond
	slowRetryInterval  = 3 * time.Second
	maximumMessageSize = 256 << 20
)

// ErrUnreachable is in the chain of an error whose request no replica answered conclusively. The outcome is unknown.
var ErrUnreachable = errors.New("no coordinator completed the request")

// ErrUnknownRoute reports that the coordinators run a release that lacks the request's route.
var ErrUnknownRoute = errors.New("the coordinator does not have this route; the operator must upgrade it")

// Config configures a Client.
type Config struct {
	HTTP         *http.Client
	Coordinators []string // host:port
	Keys         protocol.KeyChain
	// Experiment selects the run that views show. If it is empty, they show the production run.
	Experiment string
	// StoreKeys, if set, receives the chain with each new epoch before the client uses it.
	StoreKeys func(protocol.KeyChain) error
	// CacheHTTP, if set, accepts only aggregators. A member's downloads then use the caches that its views list.
	CacheHTTP *http.Client
	// AttemptLimit bounds the attempts of one call; 0 retries until the context ends.
	AttemptLimit int
	// ExtraStallTime lengthens the first stall timeout of each call.
	ExtraStallTime time.Duration
	// OnFailure, if set, observes each attempt that failed without a conclusive answer.
	OnFailure func(address string, err error)
	// AddRevocations, if set, receives the revocations of each view and key epoch. An update then goes only to a replica that has answered
	// with a view since the last failure. A removed replica has no quorum for that, so it gets no update even from a
	// member that has not learnt of the removal.
	AddRevocations func(protocol.Revocations)
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	keys   *keyChainHolder
	// downloadTime is when a download last received bytes.
	downloadTime atomic.Pointer[time.Time]
	// viewAddresses is the set of replicas that have answered with a view since the last failure.
	viewAddresses sync.Map
	cache, stores serverSelection
	// wrongBlobs has the parts of the newest downloads with a wrong digest.
	wrongBlobs *lru.Cache[digest.Digest, []downloadPart]
	speeds     *speedMonitor
	silence    *silenceEstimate
	searches   singleflight.Group
	departures wait.Departures
	// excerptView is the last view that had an excerpt.
	excerptView atomic.Pointer[protocol.View]
	// requiredLink is the value of protocol.ParameterRequiredLink.
	requiredLink atomic.Pointer[float64]
	// idleReason is the value of protocol.ParameterIdleReason.
	idleReason atomic.Pointer[string]
	// leadTime is the value of protocol.ParameterLeadSeconds, or 0.
	leadTime atomic.Int64

	mutex sync.Mutex
	// slowServers are those of the last view.
	coordinators, slowServers []string
	// current differs from initial after a failure. viewCount counts the views since the last failure.
	initial, current       string
	viewCount, returnCount int
	// direction is 1 or -1, so that the clients of a lost coordinator do not all move to the same one.
	direction int
}

// NewClient returns a client that starts at a random coordinator. config.Coordinators must not be empty.
func NewClient(config Config) *Client {
	client := &Client{config: config, keys: &keyChainHolder{chain: config.Keys}, speeds: newSpeedMonitor(), silence: new(silenceEstimate), direction: 2*rand.IntN(2) - 1}
	client.cache.retryDelay = cacheRetryDelay
	client.wrongBlobs, _ = lru.New[digest.Digest, []downloadPart](wrongBlobLimit) // Only a size below 1 fails.
	client.SetCoordinators(config.Coordinators)
	return client
}

// SetCoordinators replaces the addresses, for example with View.Coordinators. An empty list is ignored.
func (c *Client) SetCoordinators(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(addresses) == 0 {
		return
	}
	c.coordinators = slices.Clone(addresses)
	if !slices.Contains(addresses, c.initial) {
		c.initial = addresses[rand.IntN(len(addresses))]
	}
	if !slices.Contains(addresses, c.current) {
		c.current = c.initial
	}
}

// FollowCoordinators is SetCoordinators for the addresses of a view. It keeps the earlier ones too until a coordinator has
// answered at one of addresses, because nobody could correct a wrong list afterwards.
func (c *Client) FollowCoordinators(ctx context.Context, view View) {
	addresses := view.Coordinators
	if len(addresses) == 0 || slices.Contains(addresses, view.address) {
		c.SetCoordinators(addresses)
		return
	}
	c.SetCoordinators(slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, c.GetCoordinators())))))
	c.searches.DoChan("follow "+strings.Join(addresses, " "), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, probeStallTimeout)
		defer cancel()
		if c.probeServer(ctx, addresses[rand.IntN(len(addresses))]) {
			c.SetCoordinators(addresses)
		}
		return nil, nil
	})
}

// GetCoordinators returns the addresses in use.
func (c *Client) GetCoordinators() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.coordinators)
}

// SelectExperiment returns a client with another Config.Experiment.
func (c *Client) SelectExperiment(experiment string) *Client {
	config := c.config
	config.Coordinators, config.Experiment = c.GetCoordinators(), experiment
	selected := NewClient(config)
	selected.keys, selected.silence = c.keys, c.silence
	return selected
}

// SelectReplica returns a client that calls only address, at most attemptLimit times per call.
func (c *Client) SelectReplica(address string, attemptLimit int) *Client {
	config := c.config
	config.Coordinators, config.AttemptLimit = []string{address}, attemptLimit
	selected := NewClient(config)
	selected.keys, selected.silence = c.keys, c.silence
	return selected
}

func (c *Client) getAddress() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current
}

func (c *Client) getFirstStallTimeout() time.Duration {
	return initialStallTimeout + c.getExtraStallTime()
}

// reportFailure moves on to the coordinator that a search has found, or else to the next, unless a concurrent call already has.
func (c *Client) reportFailure(address string, err error) {
	c.viewAddresses.Clear()
	if c.config.OnFailure != nil {
		c.config.OnFailure(address, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.viewCount = 0
	if found, isFound := errors.AsType[*replicaFoundError](err); isFound && slices.Contains(c.coordinators, found.address) {
		c.current = found.address
	} else if c.current == address {
		c.current = c.coordinators[(slices.Index(c.coordinators, address)+len(c.coordinators)+c.direction)%len(c.coordinators)]
	}
	if c.current != address {
		c.departures.LeaveServer(address)
	}
}

// recordTransfer reports whether the client has left the server of path, because its transfers are a stall timeout behind.
func (c *Client) recordTransfer(path transferPath, added transfer) (hasLeft bool) {
	if caches := c.cache.listAddresses(); slices.Contains(caches, path.address) {
		return c.speeds.addTransfer(path, added, cacheStallTimeout+c.getExtraStallTime()) && c.hasFasterCache(path.address, caches)
	}
	if !c.speeds.addTransfer(path, added, c.getFirstStallTimeout()) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != path.address { // It is a store, or a concurrent call has moved on.
		return true
	}
	index := slices.Index(c.coordinators, c.current)
	faster := c.speeds.selectFasterServer(c.current, slices.Concat(c.coordinators[index+1:], c.coordinators[:index]))
	c.current = cmp.Or(faster, c.current)
	return faster != ""
}

// retryAttempts calls attempt until it succeeds or is conclusively refused. The stall timeout doubles after each stall, so that
// a paused replica is left quickly and a congested link still makes progress. searchDuringSilence ends a long stall after an outage.
func (c *Client) retryAttempts(ctx context.Context, attempt func(address string, stallTimeout time.Duration) error) error {
	stallTimeout := c.getFirstStallTimeout()
	var lastError error
	outdated := map[string]bool{}
	for attemptCount := 1; ; attemptCount++ {
		address := c.getAddress()
		err := attempt(address, stallTimeout)
		if protocol.IsConclusive(err) || errors.Is(err, errKeyExpired) {
			return err
		}
		if errors.Is(err, ErrUnknownRoute) {
			if outdated[address] { // Every other replica has had an attempt since.
				return err
			}
			outdated[address] = true
		}
		retryDelay := getRetryDelay(err)
		if ctx.Err() == nil {
			if lastError = fmt.Errorf("%s: %w", address, err); retryDelay == 0 {
				c.reportFailure(address, err)
			}
		}
		if attemptCount == c.config.AttemptLimit && lastError != nil {
			return fmt.Errorf("%w: %w", ErrUnreachable, lastError)
		}
		if errors.Is(err, errStalled) {
			stallTimeout = min(2*stallTimeout, maximumStallTimeout)
		}
		interval := min(time.Duration(attemptCount)*20*time.Millisecond, fastRetryInterval)
		// Without an attempt limit, only one attempt of each pass over the replicas is slow, which bounds the time to reach a working one.
		if attemptCount > fastAttemptCount && (c.config.AttemptLimit > 0 || attemptCount%len(c.GetCoordinators()) == 0) {
			interval = slowRetryInterval
		}
		if _, isFound := errors.AsType[*replicaFoundError](err); isFound && ctx.Err() == nil {
			continue
		}
		if !wait.SleepForDuration(ctx, addJitter(max(interval*2/3, retryDelay))) {
			if lastError == nil {
				return fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
			}
			return fmt.Errorf("%w: %w; last failure: %w", ErrUnreachable, ctx.Err(), lastError)
		}
	}
}

// getRetryDelay returns the delay that a busy server has requested with err, or 0.
func getRetryDelay(err error) time.Duration {
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return protocol.ConvertSeconds(min(max(refusal.RetrySeconds, 0), maximumStallTimeout.Seconds()))
	}
	return 0
}

// addJitter returns a duration between delay and twice that, so that clients that failed together do not retry together.
func addJitter(delay time.Duration) time.Duration {
	return delay + rand.N(delay)
}

// callRoute sends the request with retries and passes the whole response body to decode. A decode error fails the attempt.
func (c *Client) callRoute(ctx context.Context, message request, decode func(content []byte) error) error {
	return c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
		return c.callReplica(ctx, address, stallTimeout, message, decode)
	})
}

// callReplica is one attempt of callRoute. A bad signature may be from a key that is new to the client, so it then reads
// the key epochs and calls decode again.
func (c *Client) callReplica(ctx context.Context, address string, stallTimeout time.Duration, message request, decode func(content []byte) error) error {
	send := c.readResponse
	if message.contentSize >= minimumResumableSize {
		send = c.uploadContent
	}
	content, err := send(ctx, address, stallTimeout, message)
	if err != nil {
		return err
	}
	if err = decode(content); errors.Is(err, protocol.ErrBadSignature) && c.readKeyEpochs(ctx, address, stallTimeout) == nil {
		return decode(content)
	}
	return err
}

func (c *Client) readResponse(ctx context.Context, address string, stallTimeout time.Duration, message request) ([]byte, error) {
	body, err := c.sendRequest(ctx, address, stallTimeout, message)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maximumMessageSize))
}

// callJSON sends input, unless it is nil, and decodes the response as T.
func callJSON[T any](ctx context.Context, c *Client, message request, input any) (output T, err error) {
	if input != nil {
		content, err := json.Marshal(input)
		if err != nil {
			return output, fmt.Errorf("encode %T: %w", input, err)
		}
		message.setContent(content)
	}
	err = c.callRoute(ctx, message, func(content []byte) error {
		var decoded T
		err := json.Unmarshal(content, &decoded)
		output = decoded
		return err
	})
	return output, err
}

// postMessage sends input to a route whose response carries no data.
func (c *Client) postMessage(ctx context.Context, message request, input any) error {
	_, err := callJSON[struct{}](ctx, c, message, input)
	return err
}
