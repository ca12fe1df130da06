package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// viewsPerReplicaProbe is about two rounds. It doubles, up to maximumReturnCount times, with each return that does not last,
// because a replica that lags after each publication answers in between.
const viewsPerReplicaProbe, maximumReturnCount = 4, 6

// EnrolMember binds the client's TLS key to the invitation with the given token.
func (c *Client) EnrolMember(ctx context.Context, token string) (protocol.Enrolment, error) {
	return callJSON[protocol.Enrolment](ctx, c, newRequest(protocol.RouteEnrol), protocol.EnrolmentRequest{Token: token})
}

// RotateKey replaces the member's key. If an earlier attempt took effect, the retry fails with CodeUnauthenticated,
// and the new key works.
func (c *Client) RotateKey(ctx context.Context, rotation protocol.KeyRotation) error {
	return c.postMessage(ctx, newRequest(protocol.RouteRotateKey), rotation)
}

// View is a protocol.View whose descriptor has been verified.
type View struct {
	protocol.View
	// Round is the verified content of Descriptor, or nil.
	Round *protocol.Descriptor
	// Offer is the verified content of Disclosure, or nil.
	Offer *protocol.Disclosure
	// address is that of the replica that has sent the view.
	address string
}

// GetView returns the current view. If tag is the current view's tag, it first waits up to 30 seconds for a change.
func (c *Client) GetView(ctx context.Context, tag string) (View, error) {
	return c.PollView(ctx, tag, protocol.ReadinessUnreported)
}

// PollView is GetView for a member that reports its readiness.
func (c *Client) PollView(ctx context.Context, tag string, readiness protocol.Readiness) (view View, err error) {
	err = c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) (err error) {
		view, err = c.pollReplica(ctx, address, stallTimeout, tag, readiness)
		return err
	})
	if err == nil {
		go c.restoreInitialReplica(context.WithoutCancel(ctx), readiness)
	}
	return view, err
}

// avoidServers leaves the servers that the leader has found slow, except for the last coordinator.
func (c *Client) avoidServers(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slowServers = addresses
	others := slices.DeleteFunc(slices.Clone(c.coordinators), func(address string) bool { return slices.Contains(addresses, address) })
	if slices.Contains(addresses, c.current) && len(others) > 0 {
		c.current = others[rand.IntN(len(others))]
	}
	for _, address := range addresses {
		if address != c.current {
			c.departures.LeaveServer(address)
		}
	}
}

// restoreInitialReplica returns to the initial replica once that answers with a view again. Without it, successive
// failures or a rolling upgrade would move all members to one replica.
func (c *Client) restoreInitialReplica(ctx context.Context, readiness protocol.Readiness) {
	c.mutex.Lock()
	c.viewCount++
	isIntervalOver := c.viewCount%(viewsPerReplicaProbe<<c.returnCount) == 0
	if isIntervalOver && c.current == c.initial {
		c.returnCount, c.viewCount = max(0, c.returnCount-1), 0
	}
	address, isDue := c.initial, isIntervalOver && c.current != c.initial && !slices.Contains(c.slowServers, c.initial)
	c.mutex.Unlock()
	if isDue && !c.speeds.isSlow(address) && c.callReplica(ctx, address, initialStallTimeout, c.newViewRequest("", readiness), ignoreContent) == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.current, c.returnCount, c.viewCount = c.initial, min(c.returnCount+1, maximumReturnCount), 0
	}
}

// SetRequiredLink makes later view requests report the slowest_link_mbit that would admit the member, or nothing if mbit is 0.
func (c *Client) SetRequiredLink(mbit float64) {
	c.requiredLink.Store(&mbit)
}

// GetRequiredLink returns the value of the last SetRequiredLink, or 0.
func (c *Client) GetRequiredLink() float64 {
	if mbit := c.requiredLink.Load(); mbit != nil {
		return *mbit
	}
	return 0
}

// SetIdleReason makes later view requests report why the member does not train, or nothing if reason is empty.
// It shortens reason to what the protocol admits.
func (c *Client) SetIdleReason(reason string) {
	reason = strings.Join(strings.FieldsFunc(reason, unicode.IsControl), " ")
	c.idleReason.Store(new(strings.ToValidUTF8(reason[:min(len(reason), protocol.MaximumIdleReasonSize)], "")))
}

// SetLeadTime makes later view requests report leadTime as protocol.ParameterLeadSeconds.
func (c *Client) SetLeadTime(leadTime time.Duration) {
	c.leadTime.Store(int64(leadTime))
}

func (c *Client) newViewRequest(tag string, readiness protocol.Readiness) request {
	message := newRequest(protocol.RouteView)
	message.isView = true
	message.path += "?" + url.Values{"tag": {tag}, protocol.ParameterReadiness: {string(readiness)}}.Encode()
	if c.config.Experiment != "" {
		message.path += "&" + protocol.ParameterExperiment + "=" + url.QueryEscape(c.config.Experiment)
	}
	if reason := c.idleReason.Load(); reason != nil && *reason != "" {
		message.path += "&" + protocol.ParameterIdleReason + "=" + url.QueryEscape(*reason)
	}
	if leadTime := time.Duration(c.leadTime.Load()); leadTime > 0 {
		message.path += fmt.Sprintf("&%s=%.3f", protocol.ParameterLeadSeconds, leadTime.Seconds())
	}
	if mbit := c.GetRequiredLink(); mbit > 0 {
		message.path += fmt.Sprintf("&%s=%f", protocol.ParameterRequiredLink, mbit)
	}
	return message
}

// pollReplica is one attempt of PollView.
func (c *Client) pollReplica(ctx context.Context, address string, stallTimeout time.Duration, tag string, readiness protocol.Readiness) (view View, err error) {
	view.address = address
	err = c.callReplica(ctx, address, stallTimeout, c.newViewRequest(tag, readiness), func(content []byte) error {
		if err := json.Unmarshal(content, &view.View); err != nil {
			return err
		}
		if view.Experiment != c.config.Experiment {
			return fmt.Errorf("the view is of experiment %q, expected %q; the operator must upgrade the coordinators", view.Experiment, c.config.Experiment)
		}
		if err := c.requireKeyEpoch(ctx, address, stallTimeout, view.KeyEpoch); err != nil {
			return err
		}
		if view.Offer, err = c.verifyDisclosure(view.View); err != nil || view.Descriptor == nil {
			return err
		}
		descriptor, err := view.Descriptor.VerifyMessage(c.GetKeyChain().GetNewestEpoch().Key)
		if err != nil {
			return err
		}
		if descriptor.Run != view.Run || descriptor.BaseVersion != view.Version || descriptor.BaseManifest != view.Manifest {
			return fmt.Errorf("descriptor of run %s round %d does not follow version %d of run %s", descriptor.Run, descriptor.Round, view.Version, view.Run)
		}
		view.Round = &descriptor
		return nil
	})
	if err == nil && c.config.AddRevocations != nil {
		c.config.AddRevocations(view.Revocations)
		c.viewAddresses.Store(address, nil)
	}
	if err == nil {
		c.selectServers(ctx, &c.cache, view.Caches, protocol.RouteCacheIndex)
		if view.Excerpt != nil {
			c.excerptView.Store(new(view.View))
		}
		c.selectServers(ctx, &c.stores, view.Stores, protocol.RouteProbeStore)
		c.avoidServers(view.SlowServers)
	}
	if err == nil && view.Member.ID != 0 {
		c.speeds.setSlowestLink(view.SlowestLinkMbit)
	}
	return view, err
}

func (c *Client) verifyDisclosure(view protocol.View) (*protocol.Disclosure, error) {
	if view.Disclosure == nil {
		return nil, nil //nolint:nilnil // The message is optional.
	}
	offer, err := view.Disclosure.VerifyMessage(c.GetKeyChain().GetNewestEpoch().Key)
	if err == nil && offer.Run != view.Run {
		err = fmt.Errorf("disclosure is for run %s, expected %s", offer.Run, view.Run)
	}
	return &offer, err
}

// SubmitUpdate sends a signed update until a replica returns a receipt for it or refuses it conclusively.
func (c *Client) SubmitUpdate(ctx context.Context, run protocol.RunID, update []byte) (protocol.Receipt, protocol.Signed[protocol.Receipt], error) {
	result, err := c.SubmitTimedUpdate(ctx, run, update)
	return result.Receipt, result.Signed, err
}

// UploadResult is the verified reply to an update.
type UploadResult struct {
	Receipt protocol.Receipt
	Signed  protocol.Signed[protocol.Receipt]
	// TransferTime is the duration of the last attempt, without the time for which the replica kept it waiting.
	// It is 0 if the replica has answered without the update.
	TransferTime time.Duration
	// QueueTime is set only for a canceled upload. It is how long its last attempt has waited for its turn.
	QueueTime time.Duration
}

// SubmitTimedUpdate is SubmitUpdate with a measurement of the link. An upload whose server the client leaves continues beside
// the one to the next server, because it may be nearly complete. The first receipt ends both.
func (c *Client) SubmitTimedUpdate(ctx context.Context, run protocol.RunID, update []byte) (UploadResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstResult atomic.Pointer[UploadResult]
	var queueTime atomic.Int64
	upload := func(address string, stallTimeout time.Duration, isStore bool) error {
		departure, failure := c.departures.WatchServer(address), make(chan error, 1)
		go func() {
			result, err := c.uploadUpdate(ctx, address, stallTimeout, isStore, run, update)
			if err == nil && firstResult.CompareAndSwap(nil, &result) {
				defer cancel()
			}
			queueTime.Store(int64(result.QueueTime))
			failure <- err
		}()
		select {
		case err := <-failure:
			return err
		case <-departure.Done():
			return ErrSlowTransfer
		}
	}
	isAnswered, err := c.uploadToStores(ctx, upload)
	if !isAnswered {
		err = c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
			if _, hasView := c.viewAddresses.Load(address); !hasView && c.config.AddRevocations != nil {
				if _, err := c.pollReplica(ctx, address, stallTimeout, "", protocol.ReadinessReady); err != nil {
					return err
				}
			}
			return upload(address, stallTimeout, false)
		})
	}
	if result := firstResult.Load(); result != nil {
		return *result, nil
	}
	return UploadResult{QueueTime: time.Duration(queueTime.Load())}, err
}

// uploadUpdate is one attempt of SubmitTimedUpdate.
func (c *Client) uploadUpdate(ctx context.Context, address string, stallTimeout time.Duration, isStore bool, run protocol.RunID, update []byte) (result UploadResult, err error) {
	message, startTime := newRequest(protocol.RouteSubmitUpdate, run), time.Now()
	message.setContent(update)
	getSendingTime := func() time.Duration { return time.Since(startTime) }
	if message.updateDigest = digest.ComputeSHA256(update); message.contentSize >= minimumResumableSize {
		message.hold = &uploadHold{released: make(chan struct{})}
		getSendingTime = message.hold.getSendingTime
	}
	message.isForCache, message.onResponse = isStore, func(header http.Header, duration time.Duration) {
		heldSeconds, _ := strconv.ParseFloat(header.Get(protocol.HeaderHeldSeconds), 64) // An absent header means 0.
		if getSendingTime() > 0 {
			result.TransferTime = max(1, duration-protocol.ConvertSeconds(heldSeconds))
		}
	}
	err = c.callReplica(ctx, address, stallTimeout, message, func(content []byte) (err error) {
		if err = json.Unmarshal(content, &result.Signed); err != nil {
			return err
		}
		if result.Receipt, err = result.Signed.VerifyMessage(c.GetKeyChain().GetNewestEpoch().Key); err != nil {
			return err
		}
		if result.Receipt.Update != message.updateDigest {
			return fmt.Errorf("receipt is for update %s, expected %s", result.Receipt.Update, message.updateDigest)
		}
		return nil
	})
	if path := (transferPath{address: address, isUpload: true}); err == nil {
		c.recordTransfer(path, transfer{message.contentSize, max(0, result.TransferTime-roundTripAllowance)})
	} else if ctx.Err() != nil { // An upload that outlasts its round is canceled.
		c.recordTransfer(path, transfer{message.contentSize, getSendingTime()})
		result.QueueTime = max(0, time.Since(startTime)-getSendingTime())
	}
	return result, err
}

// WithdrawFromRun removes the member from the roster of every later round of run.
func (c *Client) WithdrawFromRun(ctx context.Context, run protocol.RunID, withdrawal protocol.Withdrawal) error {
	return c.postMessage(ctx, newRequest(protocol.RouteWithdraw, run), withdrawal)
}

// RejoinRun ends a temporary withdrawal.
func (c *Client) RejoinRun(ctx context.Context, run protocol.RunID) error {
	return c.postMessage(ctx, newRequest(protocol.RouteRejoin, run), struct{}{})
}

// ReportEvaluation reports the member's loss for a version. The first report per version counts.
func (c *Client) ReportEvaluation(ctx context.Context, run protocol.RunID, evaluation protocol.Evaluation) error {
	return c.postMessage(ctx, newRequest(protocol.RouteEvaluation, run), evaluation)
}

// RecordStateMark returns the member's mark in the cluster, which is mark unless that is from an older copy of the disk.
func (c *Client) RecordStateMark(ctx context.Context, mark protocol.StateMark) (protocol.StateMark, error) {
	return callJSON[protocol.StateMark](ctx, c, newRequest(protocol.RouteStateMark), mark)
}

// ReportStateLoss records a lost or rolled-back member disk in the audit log.
func (c *Client) ReportStateLoss(ctx context.Context, run protocol.RunID, loss protocol.StateLoss) error {
	return c.postMessage(ctx, newRequest(protocol.RouteStateLoss, run), loss)
}
