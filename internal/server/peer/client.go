package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

// These limit the HTTP/1.1 connections to one node, and the dials in flight.
const (
	// maxControlConnections has one each for a probe, an exchange, a handover and a report.
	maxControlConnections = 4
	// maxFeedConnections is the number of feeds in flight.
	maxFeedConnections = 1
	// maxAdminConnections is higher, because a command holds its connection for up to seconds.
	maxAdminConnections = 64
)

// ErrKeyRefused means that the target has the caller's cluster key neither as its key nor as its secondary key.
var ErrKeyRefused = errors.New("cluster key refused")

// Client calls the peer API of other nodes.
type Client struct {
	// Each class of calls has its own connections, so that a vote or a probe never waits behind a snapshot or a command.
	control, feeds, admin, tunnels, media, mirrors *http.Client
	counters                                       *counters
	header                                         http.Header
	// timeout bounds a call that the target answers without waiting.
	timeout time.Duration
}

// NewClient returns a client that identifies itself as the node name of the store storeID, which GetStatus
// does not need. It uses tlsConfig for https URLs.
func NewClient(key auth.Key, name, storeID string, tlsConfig *tls.Config) (*Client, error) {
	token, err := key.DeriveSecret(tokenPurpose)
	if err != nil {
		return nil, err
	}
	counters := new(counters)
	// Without TLS, each stream needs a connection. Their number is bounded by the limits of the relay.
	streamConnectionLimit := 0
	if tlsConfig != nil {
		streamConnectionLimit = 1
	}
	return &Client{
		control:  newPool(maxControlConnections, tlsConfig, counters),
		feeds:    newPool(maxFeedConnections, tlsConfig, counters),
		admin:    newPool(maxAdminConnections, tlsConfig, counters),
		tunnels:  newPool(streamConnectionLimit, tlsConfig, counters),
		media:    newPool(streamConnectionLimit, tlsConfig, counters),
		mirrors:  newPool(maxFeedConnections, tlsConfig, counters),
		counters: counters,
		header:   http.Header{"Authorization": {"Bearer " + token}, "User-Agent": {"rsfu/" + name}, storeHeader: {storeID}},
		timeout:  cluster.ProbeTimeout,
	}, nil
}

// Stats returns the totals since NewClient.
func (c *Client) Stats() Stats {
	return Stats{DialCount: c.counters.dialCount.Load(), SentBytes: c.counters.sentBytes.Load(), ReceivedBytes: c.counters.receivedBytes.Load()}
}

// SendProbe finds out whether the target incarnation is running.
func (c *Client) SendProbe(ctx context.Context, send cluster.SendProbe) cluster.ProbeResult {
	result := cluster.ProbeResult{Incarnation: send.Target.Incarnation}
	if result.Outcome = c.callIncarnation(ctx, send.Target, probePath, send.Probe, &result.Reply); result.Outcome != cluster.ProbeAlive {
		result.Reply = nil
	}
	return result
}

// callIncarnation makes an idempotent call, and returns what its outcome tells about target.
func (c *Client) callIncarnation(ctx context.Context, target store.Node, path string, input, output any) cluster.ProbeOutcome {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	// A broken connection proves nothing if it was in use before: a firewall may have forgotten each idle one.
	for attempt := range maxControlConnections + 2 {
		var hasReachedServer atomic.Bool
		traceContext := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			_, hasHandshake := info.Conn.(*tls.Conn)
			hasReachedServer.Store(info.Reused || hasHandshake)
		}})
		incarnation, err := c.call(traceContext, c.timeout, http.MethodPost, target.PeerURL, path, input, output)
		isReset := errors.Is(err, syscall.ECONNRESET)
		switch {
		case err == nil && incarnation == target.Incarnation:
			return cluster.ProbeAlive
		case incarnation != "" && incarnation != target.Incarnation:
			// This includes the refusal by a node of another store.
			return cluster.ProbeCrashed
		case err == nil, errors.Is(err, syscall.ECONNREFUSED):
			return cluster.ProbeCrashed
		case isReset && attempt > 0 && !hasReachedServer.Load():
			// A proxy in front of a closed port resets every new connection.
			return cluster.ProbeCrashed
		case !isReset && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.EPIPE):
			return cluster.ProbeSilent
		}
	}
	return cluster.ProbeSilent
}

// SendHandover asks the target to claim rooms.
func (c *Client) SendHandover(ctx context.Context, send cluster.SendHandover) error {
	_, err := c.call(ctx, c.timeout, http.MethodPost, send.Target.PeerURL, handoverPath, send.Handover, nil)
	return err
}

// SendWaitingReport reports waiting sessions to the target.
func (c *Client) SendWaitingReport(ctx context.Context, send cluster.SendWaitingReport) error {
	_, err := c.call(ctx, c.timeout, http.MethodPost, send.Target.PeerURL, waitingPath, send.Report, nil)
	return err
}

// GetStatus decodes the status document of the node at peerURL into status.
func (c *Client) GetStatus(ctx context.Context, peerURL string, status any) error {
	_, err := c.call(ctx, c.timeout, http.MethodGet, peerURL, statusPath, nil, status)
	return err
}

// CallCell calls Services.ServeCell of the node at peerURL.
func (c *Client) CallCell(ctx context.Context, timeout time.Duration, peerURL string, input, output any) error {
	_, err := c.call(ctx, timeout, http.MethodPost, peerURL, cellPath, input, output)
	return err
}

// CheckKey returns nil if the incarnation target accepts the caller's key, and ErrKeyRefused if the process at its address does not.
func (c *Client) CheckKey(ctx context.Context, target store.Node) error {
	incarnation, err := c.call(ctx, c.timeout, http.MethodGet, target.PeerURL, statusPath, nil, nil)
	if err == nil && incarnation != target.Incarnation {
		return fmt.Errorf("%s has incarnation %q, expected %q", target.PeerURL, incarnation, target.Incarnation)
	}
	return err
}

func (c *Client) selectPool(path string) *http.Client {
	switch path {
	case feedPath:
		return c.feeds
	case mirrorPath:
		return c.mirrors
	case commandPath, statusPath, cellPath:
		return c.admin
	default:
		return c.control
	}
}

func (c *Client) call(ctx context.Context, timeout time.Duration, method, peerURL, path string, input, output any) (incarnation string, err error) {
	url := peerURL + path
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body bytes.Buffer
	if fields, isBinary := input.(binaryFields); isBinary {
		body.Write(fields.encode())
	} else if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return "", err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return "", err
	}
	request.Header = c.header.Clone()
	response, err := c.selectPool(path).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	incarnation = response.Header.Get(incarnationHeader)
	if response.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		err := fmt.Errorf("%s returned %s: %s", url, response.Status, bytes.TrimSpace(text))
		if response.StatusCode == http.StatusUnauthorized {
			err = fmt.Errorf("%w: %w", ErrKeyRefused, err)
		}
		return incarnation, err
	}
	if fields, isBinary := output.(*binaryFields); isBinary {
		*fields, err = readBinaryFields(response.Body)
	} else if output != nil && response.StatusCode != http.StatusNoContent {
		err = json.NewDecoder(response.Body).Decode(output)
	}
	// HTTP/1.1 reuses a connection only if the body has been read to its end.
	_, _ = io.Copy(io.Discard, response.Body)
	return incarnation, err
}
