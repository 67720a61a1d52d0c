package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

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
	request, err := client.buildRequest(ctx, call)
	if err != nil {
		return output, err
	}
	response, err := client.HTTP.Do(request)
	if err != nil {
		return output, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		err = json.NewDecoder(response.Body).Decode(&output)
		return output, err
	}
	var refusal protocol.Error
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if json.Unmarshal(body, &refusal) != nil || refusal.Code == "" {
		return output, fmt.Errorf("%s %s returned %s: %.120q", call.Method, request.URL.Redacted(), response.Status, bytes.TrimSpace(body))
	}
	return output, &refusal
}

// ListAll returns the items of every page of the list at path.
func ListAll[T any](ctx context.Context, client Client, path ...string) ([]T, error) {
	items, query := []T{}, url.Values{"limit": {strconv.Itoa(maxPageSize)}}
	for {
		page, err := SendCall[Page[T]](ctx, client, Call{Method: http.MethodGet, Path: path, Query: query})
		if items = append(items, page.Items...); err != nil || page.Next == "" {
			return items, err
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
