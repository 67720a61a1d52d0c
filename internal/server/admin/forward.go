package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxHopCount reaches a room's home, and from there the cell that has the room. A longer path is from outdated maps.
	maxHopCount = 2
	// A list omits a cell that takes longer than its timeout. Recorders poll theirs, and must not wait for a stalled cell.
	listTimeout          = 10 * time.Second
	recordingListTimeout = time.Second
)

// ForwardedRequest is a request that one cell passes to another.
type ForwardedRequest struct {
	Method string      `json:"method"`
	URI    string      `json:"uri"`
	Header http.Header `json:"header"`
	Body   []byte      `json:"body,omitempty"`
	// HopCount includes this hop.
	HopCount int `json:"hop_count"`
}

// ForwardedResponse answers a ForwardedRequest.
type ForwardedResponse struct {
	Status int         `json:"status"`
	Header http.Header `json:"header"`
	Body   []byte      `json:"body"`
}

// hopCountKey is the context key of ForwardedRequest.HopCount.
type hopCountKey struct{}

func getHopCount(request *http.Request) int {
	hopCount, _ := request.Context().Value(hopCountKey{}).(int)
	return hopCount
}

// Execute passes the request to api, which checks its bearer token again.
func (f ForwardedRequest) Execute(ctx context.Context, api http.Handler) (ForwardedResponse, error) {
	request, err := http.NewRequestWithContext(context.WithValue(ctx, hopCountKey{}, f.HopCount), f.Method, f.URI, bytes.NewReader(f.Body))
	if err != nil {
		return ForwardedResponse{}, err
	}
	maps.Copy(request.Header, f.Header)
	recorder := &responseRecorder{ForwardedResponse{Status: http.StatusOK, Header: http.Header{}}}
	api.ServeHTTP(recorder, request)
	return recorder.response, nil
}

type responseRecorder struct{ response ForwardedResponse }

func (r *responseRecorder) Header() http.Header    { return r.response.Header }
func (r *responseRecorder) WriteHeader(status int) { r.response.Status = status }

func (r *responseRecorder) Write(data []byte) (int, error) {
	r.response.Body = append(r.response.Body, data...)
	return len(data), nil
}

func newForwardedRequest(request *http.Request, body []byte) ForwardedRequest {
	header := http.Header{}
	for _, name := range []string{"Authorization", idempotencyKeyHeader, preconditionHeader} {
		header.Set(name, request.Header.Get(name))
	}
	return ForwardedRequest{Method: request.Method, URI: request.URL.RequestURI(), Header: header, Body: body, HopCount: getHopCount(request) + 1}
}

// forwardToCell passes a request to next if it concerns this cell, and otherwise to the cell that it concerns.
func (r *cellRouter) forwardToCell(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if r.cellName == "" {
			next.ServeHTTP(response, request)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxBodyBytes))
		if err != nil {
			writeError(response, protocol.Errorf(CodeInvalidRequest, "read the body: %v", err))
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		// The receiver of an attempt has its own requestTimeout.
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		forwarded, err := retryUntilFinal(ctx, func() (*ForwardedResponse, error) { return r.attemptForwarding(ctx, request, body) })
		switch {
		case err != nil:
			writeError(response, err)
		case forwarded == nil:
			next.ServeHTTP(response, request)
		default:
			maps.Copy(response.Header(), forwarded.Header)
			response.WriteHeader(forwarded.Status)
			_, _ = response.Write(forwarded.Body)
		}
	}
}

// attemptForwarding returns nil for a request that concerns this cell.
func (r *cellRouter) attemptForwarding(ctx context.Context, request *http.Request, body []byte) (*ForwardedResponse, error) {
	cellName, err := r.selectCell(ctx, request)
	if err != nil || cellName == r.cellName {
		return nil, err
	}
	if getHopCount(request) >= maxHopCount {
		// This node's map or that of the sender is about to change. Another attempt may find the room here.
		return nil, fmt.Errorf("cells disagree about %s: %q names %q", request.URL.Path, r.cellName, cellName)
	}
	response, err := r.cells.Forward(request.Context(), cellName, newForwardedRequest(request, body))
	if err == nil {
		return &response, nil
	}
	err = fmt.Errorf("cell %q: %w", cellName, err)
	if !canRepeat(request, err) {
		err = preconditionError{err}
	}
	return nil, err
}

// canRepeat is false for a write without an idempotency key that may have been executed before err.
func canRepeat(request *http.Request, err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	isUnsent := isNetworkError && failure.Op == "dial" || errors.Is(err, cell.ErrMapChanging)
	return isUnsent || request.Method == http.MethodGet || request.Header.Get(idempotencyKeyHeader) != "" || request.Header.Get(preconditionHeader) == initialPrecondition
}

func (r *cellRouter) selectCell(ctx context.Context, request *http.Request) (string, error) {
	roomName, nodeName, isForwarded := request.PathValue("room"), request.PathValue("node"), getHopCount(request) > 0
	switch {
	case roomName != "":
		return r.cells.FindRoomCell(ctx, roomName, isForwarded)
	case nodeName != "" && !isForwarded:
		cellNames := r.cells.FindNodeCells(nodeName)
		if len(cellNames) > 1 {
			return "", protocol.Errorf(CodeAmbiguousNode, "cells %q each have a node named %q; use an incarnation from `rsfu node list --json` instead", cellNames, nodeName)
		}
		return append(cellNames, r.cellName)[0], nil
	case strings.HasSuffix(request.Pattern, "/{cell}"):
		// The first cell orders the changes of the map.
		return append(r.cells.ListCellNames(), r.cellName)[0], nil
	default:
		return r.cellName, nil
	}
}

// mergeCells returns the handler of a list that covers every cell. listOwn returns a Page[T] that is sorted by getKey.
func mergeCells[T any](r *cellRouter, listOwn handler, timeout time.Duration, getKey func(T) string) handler {
	return func(request *http.Request) (any, error) {
		if r.cellName == "" || getHopCount(request) > 0 || len(r.cells.ListCellNames()) == 0 {
			return listOwn(request)
		}
		if _, err := parseLimit(request); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		cellNames := r.cells.ListCellNames()
		pages, errs := make([]Page[T], len(cellNames)), make([]error, len(cellNames))
		var reads sync.WaitGroup
		for index, cellName := range cellNames {
			reads.Go(func() { pages[index], errs[index] = readPage[T](r, cellName, listOwn, request.WithContext(ctx)) })
		}
		reads.Wait()
		if !slices.Contains(errs, nil) {
			return nil, errs[0]
		}
		merged, err := mergePages(request, pages, getKey)
		for index, cellName := range cellNames {
			if errs[index] != nil {
				merged.UnavailableCells = append(merged.UnavailableCells, cellName)
			}
		}
		return merged, err
	}
}

// readPage returns an empty page with an error.
func readPage[T any](r *cellRouter, cellName string, listOwn handler, request *http.Request) (page Page[T], _ error) {
	if cellName == r.cellName {
		own, err := listOwn(request)
		if err != nil {
			return page, err
		}
		return own.(Page[T]), nil
	}
	ctx := request.Context()
	response, err := retryUntilFinal(ctx, func() (ForwardedResponse, error) {
		return r.cells.Forward(ctx, cellName, newForwardedRequest(request, nil))
	})
	if err == nil && response.Status != http.StatusOK {
		err = fmt.Errorf("cell %q returned status %d: %.200s", cellName, response.Status, response.Body)
	}
	if err == nil {
		err = json.Unmarshal(response.Body, &page)
	}
	return page, err
}

// mergePages takes pages that each answer request.
func mergePages[T any](request *http.Request, pages []Page[T], getKey func(T) string) (Page[T], error) {
	items, firstNext := map[string]T{}, ""
	for _, page := range pages {
		for _, item := range page.Items {
			key := getKey(item)
			for _, isTaken := items[key]; isTaken; _, isTaken = items[key] {
				key += "!" // Two incarnations of a node.
			}
			items[key] = item
		}
		firstNext = cmp.Or(firstNext, page.Next)
	}
	merged, err := selectPage(request, items)
	// A page with a Next is full, so merged lacks one only if all of its items are from that page.
	merged.Next = cmp.Or(merged.Next, firstNext)
	return merged, err
}
