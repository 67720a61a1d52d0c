package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// A write without the precondition header gets its precondition in a 307 redirect to its own URL. An HTTP client
// follows that without code in the application, and does not follow it once the request is abandoned.
const attemptParameter = "attempt"

const (
	// The delay between attempts doubles from minAttemptDelay, so that those within requestTimeout take 9 redirects.
	// That is the limit of Go's HTTP client.
	minAttemptDelay = 125 * time.Millisecond
	// minAttemptTimeout lets the attempt at the end of requestTimeout finish.
	minAttemptTimeout = 2 * time.Second
)

// unorderedRoutes are the writes that are executed without a precondition, because a late one lifts no restriction.
// The owner still rejects a ban that could undo an unban, with room.CodePreconditionRequired.
var unorderedRoutes = map[string]bool{
	"POST /v1/rooms/{room}/participants/{identity}/mute": true,
	"DELETE /v1/rooms/{room}/participants/{identity}":    true,
	"PUT /v1/rooms/{room}/bans/{identity}":               true,
	"POST /v1/rooms/{room}/messages":                     true,
	"POST /v1/upgrade/finalize":                          true,
}

var errPreconditionRequired = protocol.Errorf(room.CodePreconditionRequired,
	"request was not executed: repeat it at the URL in the Location header, as curl -L does, or send the header %s", preconditionHeader)

// redirectedAttempt is the state that attemptParameter carries from one attempt of a write to the next.
type redirectedAttempt struct {
	precondition int64
	// elapsed is the time that the server has spent on the earlier attempts, including the delays between them.
	elapsed time.Duration
	// idempotencyKey applies to a moderation without idempotencyKeyHeader.
	idempotencyKey string
}

const attemptFormat = "%d-%d-%s"

// generatedKeyKey is the context key of redirectedAttempt.idempotencyKey.
type generatedKeyKey struct{}

// getModerationKey returns a key that is equal in all attempts of request.
func getModerationKey(request *http.Request) string {
	generatedKey, _ := request.Context().Value(generatedKeyKey{}).(string)
	return cmp.Or(request.Header.Get(idempotencyKeyHeader), generatedKey, rand.Text())
}

// serveRedirectedWrite serves a write that has no preconditionHeader.
func (s *Server) serveRedirectedWrite(handle handler, response http.ResponseWriter, request *http.Request) {
	attempt, err := takeAttemptParameter(request)
	if err != nil {
		writeError(response, err)
		return
	}
	handler(func(request *http.Request) (any, error) {
		startTime := time.Now().Add(-attempt.elapsed)
		body, err := attempt.execute(handle, request)
		if err != nil && classifyError(err).Code == room.CodePreconditionRequired {
			err = errPreconditionRequired
		} else if !isTransient(err) || !waitForNextAttempt(request.Context(), time.Since(startTime)) {
			return body, err
		}
		precondition, readErr := s.readPrecondition(request)
		if readErr != nil && attempt.precondition == 0 {
			return nil, readErr
		} else if readErr != nil {
			return nil, err
		}
		location := fmt.Sprintf("?"+attemptParameter+"="+attemptFormat, precondition, time.Since(startTime).Milliseconds(), attempt.idempotencyKey)
		return nil, redirectError{error: err, location: location}
	}).ServeHTTP(response, request)
}

func (a redirectedAttempt) execute(handle handler, request *http.Request) (body any, err error) {
	if a.precondition == 0 && !unorderedRoutes[request.Pattern] {
		return nil, errPreconditionRequired
	}
	ctx, cancel := context.WithTimeout(request.Context(), max(requestTimeout-a.elapsed, minAttemptTimeout))
	defer cancel()
	return handle(request.WithContext(context.WithValue(withPrecondition(ctx, a.precondition), generatedKeyKey{}, a.idempotencyKey)))
}

// waitForNextAttempt returns false if no attempt may follow one that has ended elapsed after the start of its write.
func waitForNextAttempt(ctx context.Context, elapsed time.Duration) bool {
	if elapsed >= requestTimeout {
		return false
	}
	select {
	case <-time.After(min(max(minAttemptDelay, elapsed), requestTimeout-elapsed)):
		return true
	case <-ctx.Done():
		return false
	}
}

// redirectError is answered with status 307.
type redirectError struct {
	error
	location string
}

func (e redirectError) Unwrap() error { return e.error }

// takeAttemptParameter removes attemptParameter from the query of request. Without it, the precondition is 0.
func takeAttemptParameter(request *http.Request) (attempt redirectedAttempt, err error) {
	query := request.URL.Query()
	if !query.Has(attemptParameter) {
		return redirectedAttempt{idempotencyKey: rand.Text()}, nil
	}
	var elapsedMs uint16
	text := query.Get(attemptParameter)
	_, err = fmt.Sscanf(text, attemptFormat, &attempt.precondition, &elapsedMs, &attempt.idempotencyKey)
	if err != nil || attempt.precondition <= 0 || !generatedKeyPattern.MatchString(attempt.idempotencyKey) {
		return attempt, protocol.Errorf(CodeInvalidRequest, "query parameter %s is %.80q, expected the value in a redirect", attemptParameter, text)
	}
	attempt.elapsed = time.Duration(elapsedMs) * time.Millisecond
	query.Del(attemptParameter)
	request.URL.RawQuery = query.Encode()
	return attempt, nil
}

// generatedKeyPattern matches the results of rand.Text.
var generatedKeyPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)
