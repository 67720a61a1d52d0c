package admin

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxBodyBytes is far above the largest valid body, a list of four kinds.
	maxBodyBytes         = 64 << 10
	idempotencyKeyHeader = "Idempotency-Key"
)

// Error codes of the API, besides protocol.CodeRetry and the rejections of a room.Moderation.
const (
	CodeInvalidRequest protocol.ErrorCode = "invalid_request"
	CodeNotFound       protocol.ErrorCode = "not_found"
	CodeNoTarget       protocol.ErrorCode = "no_target"
	CodeUnconfirmed    protocol.ErrorCode = "unconfirmed"
	CodeUnreadableRoom protocol.ErrorCode = "unreadable_room"
)

func getStatus(code protocol.ErrorCode) int {
	switch code {
	case CodeInvalidRequest:
		return http.StatusBadRequest
	case CodeNotFound:
		return http.StatusNotFound
	case CodeNoTarget, CodeOldNodes, room.CodeTooManyRestrictions:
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

func writeError(response http.ResponseWriter, err error) {
	coded := classifyError(err)
	writeJSON(response, getStatus(coded.Code), coded)
}

func writeJSON(response http.ResponseWriter, status int, body any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(body)
}

// decodeBody refuses unknown fields, null and trailing text, because each would silently withdraw a grant.
func decodeBody(request *http.Request, body any) error {
	data, err := io.ReadAll(request.Body)
	if err != nil {
		return protocol.Errorf(CodeInvalidRequest, "read the body: %v", err)
	}
	text := textfile.Trim(string(data))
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

func validatePath(request *http.Request) error {
	for _, parameter := range []string{"room", "identity", "node", idempotencyKeyHeader} {
		value := request.PathValue(parameter)
		if parameter == idempotencyKeyHeader {
			value = request.Header.Get(parameter)
		}
		if value != "" {
			if err := protocol.ValidateName(parameter, value); err != nil {
				return protocol.Errorf(CodeInvalidRequest, "%v", err)
			}
		}
	}
	return nil
}
