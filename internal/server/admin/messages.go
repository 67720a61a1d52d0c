package admin

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// messageParameters are the query parameters of listMessages.
var messageParameters = []string{"limit", "after", "topic"}

// SavedEvent answers the backend's own message or attribute change.
type SavedEvent struct {
	Sequence uint64 `json:"sequence"`
}

// listMessages returns a page that may be short, or empty, and still have a next one.
func (s *Server) listMessages(request *http.Request) (any, error) {
	scan, err := parseScan(request)
	if err != nil {
		return nil, err
	}
	_, state, err := s.readRoom(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	if err := s.listReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.listReads.Release(1)
	scan.History = state.History.Expire(time.Now())
	page, err := scan.Run(func(selection store.SegmentRange) ([]store.Segment, error) {
		return retryUntilFinal(ctx, func() ([]store.Segment, error) { return s.store.ReadSegments(ctx, selection) })
	})
	result := Page[*protocol.Message]{Items: append([]*protocol.Message{}, page.Messages...)}
	if page.Next != 0 {
		result.Next = strconv.FormatUint(page.Next, 10)
	}
	return result, err
}

func parseScan(request *http.Request) (scan messages.Scan, err error) {
	query := request.URL.Query()
	scan = messages.Scan{Room: request.PathValue("room"), Epoch: math.MaxInt64, Reader: messages.Reader{IsBackend: true}}
	if scan.Query.After, err = strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 63); err != nil {
		return scan, protocol.Errorf(CodeInvalidRequest, "after is %.80q, expected a sequence", query.Get("after"))
	}
	scan.Query.Topic = query.Get("topic")
	if err := scan.Query.Validate(); err != nil {
		return scan, protocol.Errorf(CodeInvalidRequest, "%v", err)
	}
	scan.Limit, err = parseLimit(request)
	return scan, err
}

// decodeUserData decodes and validates the request's body. Unlike decodeBody, it refuses invalid UTF-8 and unpaired
// surrogates instead of replacing them.
func decodeUserData[T any](request *http.Request, validate func(T) *protocol.Error) (body T, _ error) {
	if err := json.UnmarshalRead(request.Body, &body, json.RejectUnknownMembers(true)); err != nil {
		return body, protocol.Errorf(CodeInvalidRequest, "body is not the expected JSON object: %.256s", err.Error())
	}
	err := validate(body)
	if err == nil {
		return body, nil
	}
	if err.Code == protocol.CodeInvalidMessage {
		err.Code = CodeInvalidRequest
	}
	return body, err
}

func (s *Server) sendMessage(request *http.Request) (any, error) {
	content, err := decodeUserData(request, func(content protocol.MessageContent) *protocol.Error {
		return content.Validate(protocol.MaxContentBytes)
	})
	if err != nil {
		return nil, err
	}
	result, err := s.executeFinalizedCommand(request, room.Moderation{Action: room.ModerationSend, Message: &content})
	return SavedEvent{Sequence: result.Sequence}, err
}

// DeleteMessagesRequest is the body of a deletion of messages.
type DeleteMessagesRequest struct {
	// Through is the sequence of the last message to delete.
	Through uint64 `json:"through"`
}

func (s *Server) deleteMessages(request *http.Request) (any, error) {
	var body DeleteMessagesRequest
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	return s.executeFinalizedCommand(request, room.Moderation{Action: room.ModerationDeleteMessages, ThroughSequence: body.Through})
}

// executeFinalizedCommand sends nothing before the finalization, when the owner may run the previous release.
func (s *Server) executeFinalizedCommand(request *http.Request, command room.Moderation) (room.ModerationResult, error) {
	command.IdempotencyKey = getModerationKey(request)
	if err := command.Validate(); err != nil {
		return room.ModerationResult{}, protocol.Errorf(CodeInvalidRequest, "%v", err)
	}
	if !s.store.IsFinalized() {
		return room.ModerationResult{}, room.ErrNotFinalized
	}
	return s.moderateRoom(request, Command{Room: request.PathValue("room"), Moderation: &command})
}
