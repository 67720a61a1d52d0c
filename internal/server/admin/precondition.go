package admin

import (
	"context"
	"fmt"
	"hash/fnv"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// A write that a proxy has delayed looks new, unless it shows when it was sent. A sender therefore asks for a
// precondition, which is a store revision, and repeats the write with it. The receiver of the Command orders the
// write by that revision. Only the sender may take a newer one, so it makes the retries that the server otherwise makes.
const (
	preconditionHeader = "Rsfu-Precondition"
	// initialPrecondition never holds.
	initialPrecondition = "0"
)

// preconditionKey is the context key of a request's precondition.
type preconditionKey struct{}

func withPrecondition(ctx context.Context, precondition int64) context.Context {
	return context.WithValue(ctx, preconditionKey{}, precondition)
}

// getPrecondition returns 0 for a request without one.
func getPrecondition(ctx context.Context) int64 {
	precondition, _ := ctx.Value(preconditionKey{}).(int64)
	return precondition
}

// preconditionError is a failure after which another attempt needs a new precondition.
type preconditionError struct{ error }

func (e preconditionError) Unwrap() error { return e.error }

var errOutdatedPrecondition = preconditionError{protocol.Errorf(protocol.CodeRetry, "%s is outdated", preconditionHeader)}

// applyPrecondition serves a request. If that is a write and may be repeated, the response has the next precondition.
func (s *Server) applyPrecondition(handle handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		text := request.Header.Get(preconditionHeader)
		if request.Method == http.MethodGet || request.Method == http.MethodHead {
			handle.ServeHTTP(response, request)
			return
		}
		if text == "" {
			s.serveRedirectedWrite(handle, response, request)
			return
		}
		handler(func(request *http.Request) (body any, err error) {
			precondition, err := strconv.ParseUint(text, 10, 63)
			if err != nil {
				return nil, protocol.Errorf(CodeInvalidRequest, "%s is %.80q, expected 0 or the value of a response", preconditionHeader, text)
			}
			if err = errOutdatedPrecondition; precondition != 0 {
				body, err = handle(request.WithContext(withPrecondition(request.Context(), int64(precondition))))
				if !isTransient(err) {
					return body, err
				}
				time.Sleep(retryDelay)
			}
			next, readErr := s.readPrecondition(request)
			if readErr == nil {
				response.Header().Set(preconditionHeader, strconv.FormatInt(next, 10))
			} else if precondition == 0 {
				err = readErr
			}
			return nil, err
		}).ServeHTTP(response, request)
	}
}

// readPrecondition returns the precondition that holds for request now.
func (s *Server) readPrecondition(request *http.Request) (int64, error) {
	revision, err := s.readRevision(request.Context())
	if err == nil && strings.HasSuffix(request.Pattern, "/force-delete") {
		return computeRoomChecksum(s.store.ReadLog(request.Context(), request.PathValue("room"))), nil
	}
	return revision, err
}

func (s *Server) readRevision(ctx context.Context) (int64, error) {
	// No room has the empty name, so this record cannot be unreadable.
	ownership, err := s.readOwnership(ctx, "")
	return ownership.Revision, err
}

// computeRoomChecksum returns the precondition of a forced deletion, which has no receiver to order it. It is positive, and
// changes as room.State.DescribeVersion does. A readErr counts as a state, because it must not prevent the deletion.
func computeRoomChecksum(log store.Log, readErr error) int64 {
	checksum := fnv.New32a()
	_, _ = fmt.Fprintln(checksum, readErr == nil)
	if state, isReadable := restoreIfReadable(log); isReadable {
		_, _ = fmt.Fprintln(checksum, state.DescribeVersion())
	} else {
		for _, batch := range log.Batches {
			_, _ = fmt.Fprintln(checksum, log.InstanceOffset, batch.Epoch, batch.Index)
		}
	}
	return int64(checksum.Sum32()) + 1
}
