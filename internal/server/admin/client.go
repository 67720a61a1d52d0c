package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// clientTimeout lets the server's own timeout, whose error names the cause, come first.
const clientTimeout = 2 * requestTimeout

// Client calls the API of one node.
type Client struct {
	// URL is the http:// or https:// base URL of the node's admin listener.
	URL   string
	Token string
	HTTP  *http.Client
}

// Call is one request.
type Call struct {
	Method string
	// Path has the segments after /v1, not escaped.
	Path           []string
	Query          url.Values
	Body           any
	IdempotencyKey string
}

// SendCall returns the response to call. If the server refuses it, the error is a *protocol.Error.
func SendCall[T any](ctx context.Context, client Client, call Call) (output T, err error) {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	output, _, err = attemptCall[T](ctx, client, call, "")
	return output, err
}

// SendOrderedCall is SendCall with a precondition: if a write is abandoned and arrives late, it undoes no later one.
// It repeats call, which therefore needs an IdempotencyKey if a repetition could change anything.
func SendOrderedCall[T any](ctx context.Context, client Client, call Call) (output T, err error) {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	var unconfirmed error
	for precondition, startTime := initialPrecondition, time.Now(); precondition != "" && time.Since(startTime) < requestTimeout; {
		if output, precondition, err = attemptCall[T](ctx, client, call, precondition); err == nil {
			return output, nil
		}
		if classifyError(err).Code == CodeUnconfirmed {
			unconfirmed = err
		}
	}
	return output, cmp.Or(unconfirmed, err)
}

// attemptCall sends one request. nextPrecondition is empty unless the server asks for a repetition.
func attemptCall[T any](ctx context.Context, client Client, call Call, precondition string) (output T, nextPrecondition string, err error) {
	request, err := client.buildRequest(ctx, call)
	if err != nil {
		return output, "", err
	}
	if precondition != "" {
		request.Header.Set(preconditionHeader, precondition)
	}
	response, err := client.HTTP.Do(request)
	if err != nil {
		return output, "", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		err = json.NewDecoder(response.Body).Decode(&output)
		return output, "", err
	}
	var refusal protocol.Error
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if json.Unmarshal(body, &refusal) != nil || refusal.Code == "" {
		return output, "", fmt.Errorf("%s %s returned %s: %.120q", call.Method, request.URL.Redacted(), response.Status, bytes.TrimSpace(body))
	}
	return output, response.Header.Get(preconditionHeader), &refusal
}

// PartialListError accompanies the items of a list if some cells have not answered.
type PartialListError struct{ Cells []string }

func (e *PartialListError) Error() string {
	return fmt.Sprintf("list omits the cells %q, which have not answered", e.Cells)
}

// ListAll returns the items of every page of the list at path.
func ListAll[T any](ctx context.Context, client Client, path ...string) ([]T, error) {
	return ListMatching[T](ctx, client, nil, path...)
}

// ListMatching is ListAll with the query parameters in filter.
func ListMatching[T any](ctx context.Context, client Client, filter url.Values, path ...string) ([]T, error) {
	items, query := []T{}, url.Values{"limit": {strconv.Itoa(maxPageSize)}}
	maps.Copy(query, filter)
	var partial error
	for {
		page, err := SendCall[Page[T]](ctx, client, Call{Method: http.MethodGet, Path: path, Query: query})
		if len(page.UnavailableCells) > 0 {
			partial = &PartialListError{Cells: page.UnavailableCells}
		}
		if items = append(items, page.Items...); err != nil || page.Next == "" {
			return items, cmp.Or(err, partial)
		}
		query.Set("after", page.Next)
	}
}

func (c Client) buildRequest(ctx context.Context, call Call) (*http.Request, error) {
	segments := []string{strings.TrimSuffix(c.URL, "/"), "v1"}
	for _, segment := range call.Path {
		if segment == "" {
			return nil, fmt.Errorf("path %q has an empty name", call.Path)
		}
		// PathEscape leaves the segments "." and "..", which would address another resource.
		segments = append(segments, strings.ReplaceAll(url.PathEscape(segment), ".", "%2E"))
	}
	var body bytes.Buffer
	if call.Body != nil {
		if err := json.NewEncoder(&body).Encode(call.Body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, call.Method, strings.Join(segments, "/"), &body)
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = call.Query.Encode()
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	if call.IdempotencyKey != "" {
		request.Header.Set(idempotencyKeyHeader, call.IdempotencyKey)
	}
	return request, nil
}
