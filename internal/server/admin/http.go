package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxBodyBytes holds the largest message or attribute change with every character escaped.
	maxBodyBytes         = 256 << 10
	idempotencyKeyHeader = "Idempotency-Key"
)

// Error codes of the API, besides protocol.CodeRetry and the rejections of a room.Moderation.
const (
	CodeInvalidRequest protocol.ErrorCode = "invalid_request"
	CodeNotFound       protocol.ErrorCode = "not_found"
	CodeNoTarget       protocol.ErrorCode = "no_target"
	CodeAmbiguousNode  protocol.ErrorCode = "ambiguous_node"
	CodeSuperseded     protocol.ErrorCode = "superseded"
	CodeUnconfirmed    protocol.ErrorCode = "unconfirmed"
	CodeUnreadableRoom protocol.ErrorCode = "unreadable_room"
)

func getStatus(code protocol.ErrorCode) int {
	switch code {
	case CodeInvalidRequest, room.CodeInvalidSequence:
		return http.StatusBadRequest
	case protocol.CodeMessageTooLarge, protocol.CodeAttributesTooLarge, protocol.CodeAssignmentTooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.CodeRateLimited:
		return http.StatusTooManyRequests
	case protocol.CodeStoreFull:
		return http.StatusInsufficientStorage
	case CodeNotFound, protocol.CodeParticipantNotFound:
		return http.StatusNotFound
	case CodeCellConflict, CodeNoTarget, CodeSuperseded, CodeAmbiguousNode, CodeOldNodes, room.CodeTooManyRestrictions, protocol.CodeNotFinalized, protocol.CodeHistoryFull:
		return http.StatusConflict
	case room.CodeIdempotencyKeyReused:
		return http.StatusUnprocessableEntity
	case protocol.CodeRetry, CodeUnconfirmed:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// classifyError takes any error that has no code for a failure of the store or of a peer.
func classifyError(err error) *protocol.Error {
	if coded, hasCode := errors.AsType[*protocol.Error](err); hasCode {
		return coded
	}
	if errors.Is(err, store.ErrUnreadableRecord) {
		return protocol.Errorf(CodeUnreadableRoom, "%v", err)
	}
	return protocol.Errorf(protocol.CodeRetry, "%v", err)
}

// isTransient reports whether a repetition of the request may succeed after err.
func isTransient(err error) bool {
	return err != nil && getStatus(classifyError(err).Code) == http.StatusServiceUnavailable
}

func writeError(response http.ResponseWriter, err error) {
	coded := classifyError(err)
	status := getStatus(coded.Code)
	if redirect, isRedirect := errors.AsType[redirectError](err); isRedirect {
		response.Header().Set("Location", redirect.location)
		status = http.StatusTemporaryRedirect
	}
	writeJSON(response, status, coded)
}

func writeJSON(response http.ResponseWriter, status int, body any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(body)
}

var errEmptyBody = protocol.Errorf(CodeInvalidRequest, "body is not the expected JSON object: it is empty")

func decodeOptionalBody(request *http.Request, body any) error {
	if err := decodeBody(request, body); !errors.Is(err, errEmptyBody) {
		return err
	}
	return nil
}

// decodeBody refuses unknown fields, null and trailing text, because each would silently withdraw a grant.
func decodeBody(request *http.Request, body any) error {
	data, err := io.ReadAll(request.Body)
	if err != nil {
		return protocol.Errorf(CodeInvalidRequest, "read the body: %v", err)
	}
	text := textfile.Trim(string(data))
	if text == "" {
		return errEmptyBody
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return protocol.Errorf(CodeInvalidRequest, "body is not the expected JSON object: %v", err)
	}
	if text == "null" || decoder.InputOffset() < int64(len(text)) {
		return protocol.Errorf(CodeInvalidRequest, "body is %.80q, expected one JSON object", text)
	}
	return nil
}

// validateRequest refuses a bad name, and a query parameter or a field that the route would ignore.
func validateRequest(request *http.Request) error {
	resource := path.Base(request.Pattern)
	query, err := url.ParseQuery(request.URL.RawQuery)
	var parameters []string
	if slices.Contains([]string{"rooms", "participants", "quality", "restrictions", "nodes", "pending-recordings"}, resource) {
		parameters = []string{"limit", "after"}
	} else if resource == "messages" && request.Method == http.MethodGet {
		parameters = messageParameters
	}
	for name, values := range query {
		if !slices.Contains(parameters, name) || len(values) > 1 {
			err = fmt.Errorf("query parameter %.80q is unknown or repeated", name)
		}
	}
	if key := request.Header.Get(idempotencyKeyHeader); key != "" {
		err = errors.Join(err, protocol.ValidateName(idempotencyKeyHeader, key))
	}
	if err != nil {
		return protocol.Errorf(CodeInvalidRequest, "%v", err)
	}
	if !slices.Contains([]string{"mute", "grants", "move", "messages", "delete-messages", "attributes", "groups", "{cell}", "restore"}, resource) || request.Method == http.MethodGet {
		err = decodeOptionalBody(request, &struct{}{})
	}
	return cmp.Or(validatePath(request), err)
}

func validatePath(request *http.Request) error {
	for _, parameter := range []string{"room", "identity", "node", "cell"} {
		if value := request.PathValue(parameter); value != "" {
			if err := protocol.ValidateName(parameter, value); err != nil {
				return protocol.Errorf(CodeInvalidRequest, "%v", err)
			}
		}
	}
	return nil
}
