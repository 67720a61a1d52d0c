// Package webhook sends a room's webhooks in the Standard Webhooks format. What to send, and when
// to try again, is decided by package outbox.
package webhook

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/semaphore"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
)

const (
	// requestTimeout is the lowest that the specification recommends.
	requestTimeout = 15 * time.Second
	// maxConnections bounds the sockets that a slow receiver can hold on one node.
	maxConnections = 256
	// maxDiscardedBytes is how much of a response is read so that its connection can be reused.
	maxDiscardedBytes = 64 << 10
)

// DeriveSecret returns the secret with which a receiver verifies the webhooks of the cluster that has key.
func DeriveSecret(key auth.Key) (string, error) {
	secret, err := key.DeriveSecret("webhook")
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(secret)), err
}

// Sender posts signed messages to one URL. It is safe for concurrent use.
type Sender struct {
	// Cell, if it is set before the first message, becomes the Data.Cell of each.
	Cell string

	url     string
	signers []*standardwebhooks.Webhook
	client  *http.Client
	// attempts queues requests outside the client, whose timeout would include the wait for a connection.
	attempts *semaphore.Weighted
	// acceptedAt is the time of the last 2xx response, or nil.
	acceptedAt atomic.Pointer[time.Time]
}

// ValidateURL checks a receiver's URL. It may contain a credential, so no error of this package quotes it.
func ValidateURL(receiverURL string) error {
	if _, isValid := config.ParseURL(receiverURL, "http", "https"); !isValid {
		return errors.New("expected https://HOST/PATH or http://HOST/PATH, with any port from 1 to 65535")
	}
	return nil
}

// NewSender returns a sender to receiverURL, which must pass ValidateURL before Send is called.
func NewSender(receiverURL string, key auth.Key) (*Sender, error) {
	var signers []*standardwebhooks.Webhook
	for _, signingKey := range key.ListKeys() {
		secret, err := DeriveSecret(signingKey)
		if err != nil {
			return nil, err
		}
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
	}
	return &Sender{url: receiverURL, signers: signers, attempts: semaphore.NewWeighted(maxConnections), client: &http.Client{
		Timeout: requestTimeout, Transport: newTransport(),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// newTransport returns a transport in which no connection outlives a failed attempt for long. HTTP/2 would keep a
// dead connection after a timeout. A dial continues after its request has ended, so it needs its own timeouts.
func newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Protocols: &protocols, Proxy: http.ProxyFromEnvironment,
		DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: time.Minute,
	}
}

// Send makes one attempt, which succeeds if the receiver answers with a 2xx status.
func (s *Sender) Send(ctx context.Context, message Message) error {
	if err := s.attempts.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.attempts.Release(1)
	request, err := s.buildRequest(ctx, message, time.Now())
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		// The outer error is a *url.Error, which quotes the URL.
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDiscardedBytes)
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return &statusError{status: response.StatusCode, retryAfter: parseRetryAfter(response.Header.Get("Retry-After"))}
	}
	// A receiver can accept the types that it ignores while it fails on all others.
	if message.Data.Room != "" {
		s.acceptedAt.Store(new(time.Now()))
	}
	return nil
}

// Attempt is Send with the details of its outcome.
func (s *Sender) Attempt(ctx context.Context, message Message) outbox.Result {
	err := s.Send(ctx, message)
	return outbox.Result{Err: err, Refused: IsRefusal(err), RetryAfter: GetRetryAfter(err), IsReceiverWorking: s.IsReceiverWorking()}
}

// IsReceiverWorking reports whether the receiver has accepted a room's webhook within outbox.WorkingDuration.
func (s *Sender) IsReceiverWorking() bool {
	acceptedAt := s.acceptedAt.Load()
	return acceptedAt != nil && time.Since(*acceptedAt) < outbox.WorkingDuration
}

func (s *Sender) buildRequest(ctx context.Context, message Message, now time.Time) (*http.Request, error) {
	message.Data.Cell = s.Cell
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	id := message.deriveID()
	signatures := make([]string, len(s.signers))
	for index, signer := range s.signers {
		if signatures[index], err = signer.Sign(id, now, body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}
