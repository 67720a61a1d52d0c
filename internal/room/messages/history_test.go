package messages_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var startTime = time.Unix(1_800_000_000, 0)

// archive is a History with its stored segments.
type archive struct {
	history  messages.History
	segments []store.Segment
}

func newMessage(sequence uint64, sentAt time.Time, byteCount int) *protocol.Message {
	content := protocol.MessageContent{Topic: "chat", Data: strings.Repeat("x", byteCount)}
	return &protocol.Message{Sequence: sequence, From: "ada", TimeUnixMs: sentAt.UnixMilli(), MessageContent: content}
}

func (a *archive) addMessage(message *protocol.Message) {
	if a.history = a.history.Append(message); a.history.IsSegmentDue() {
		segment := a.history.BuildSegment()
		a.history, a.segments = a.history.MarkArchived(segment.LastSequence), append(a.segments, segment)
	}
}

func (a *archive) readSegments(selection store.SegmentRange) ([]store.Segment, error) {
	segments := slices.DeleteFunc(slices.Clone(a.segments), func(segment store.Segment) bool { return segment.LastSequence <= selection.After })
	return segments[:min(len(segments), selection.Limit)], nil
}

func (a *archive) readAllPages(t *testing.T, scan messages.Scan) (sequences []uint64) {
	for {
		page, err := scan.Run(a.readSegments)
		require.NoError(t, err)
		require.True(t, scan.Limit == 0 || len(page.Messages) <= scan.Limit)
		for _, part := range messages.SplitPage(page) {
			for _, message := range part.Messages {
				sequences = append(sequences, message.Sequence)
			}
		}
		if page.Next == 0 {
			return sequences
		}
		require.Greater(t, page.Next, scan.Query.After)
		scan.Query.After = page.Next
	}
}

func TestPagesHaveExactlyTheSelectedMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var a archive
	var sent []*protocol.Message
	for index := range uint64(3000) {
		message := newMessage(2*index+1, startTime, random.IntN(600))
		message.Topic = []string{"chat", "board"}[random.IntN(2)]
		message.To = [][]string{nil, {"bob"}, {"eve"}}[random.IntN(3)]
		a.addMessage(message)
		sent = append(sent, message)
	}
	for range 100 {
		deletedThrough := uint64(random.IntN(2) * random.IntN(6000))
		scan := messages.Scan{
			History: messages.DecodeHistory(a.history.DeleteThrough(deletedThrough).Encode()), Limit: random.IntN(2) * random.IntN(1000),
			Reader: messages.Reader{Identity: "bob", After: uint64(random.IntN(1000)), IsBackend: random.IntN(4) == 0},
			Query:  protocol.HistoryQuery{Topic: []string{"", "chat", "none"}[random.IntN(3)], After: uint64(random.IntN(3000)), Before: uint64(random.IntN(2) * random.IntN(6100))},
		}
		var expected []uint64
		for _, message := range sent {
			isInRange := message.Sequence > max(deletedThrough, scan.Reader.After, scan.Query.After) && (scan.Query.Before == 0 || message.Sequence < scan.Query.Before)
			isInAudience := scan.Reader.IsBackend || !slices.Contains(message.To, "eve")
			if isInRange && isInAudience && (scan.Query.Topic == "" || scan.Query.Topic == message.Topic) {
				expected = append(expected, message.Sequence)
			}
		}
		require.Equal(t, expected, a.readAllPages(t, scan), "%+v", scan.Query)
	}
}

func TestScanIgnoresSegmentsThatItsHistoryDoesNotHave(t *testing.T) {
	var a archive
	a.addMessage(newMessage(1, startTime, 20_000))
	a.addMessage(newMessage(2, startTime, 10))
	scan := messages.Scan{History: a.history, Epoch: 7}
	a.addMessage(newMessage(3, startTime, 20_000))
	require.Equal(t, []uint64{1, 2}, a.readAllPages(t, scan), "a segment that was added during the read")
	a.segments[0].Epoch = 8
	require.Equal(t, []uint64{2}, a.readAllPages(t, scan), "a segment of a later room with the same name")

	a.segments[0] = store.Segment{LastSequence: 1, Data: []byte{0xff}}
	_, err := scan.Run(a.readSegments)
	require.ErrorIs(t, err, store.ErrUnreadableRecord)
}

func TestFullHistoryRefusesMessagesUntilSomeAreDeleted(t *testing.T) {
	var a archive
	newNotice := func(sequence uint64) *protocol.Message {
		notice := newMessage(sequence, startTime.Add(time.Duration(sequence)*20*time.Second), 8003)
		notice.From = "" // The backend has no share of its own.
		return notice
	}
	sequence := uint64(1)
	for ; a.history.CheckCapacity(newNotice(sequence)) == nil; sequence++ {
		a.addMessage(newNotice(sequence))
		require.Less(t, proto.Size(a.history.Encode()), 19<<10)
	}
	require.InDelta(t, messages.MaxHistoryBytes/8031, sequence, 2)
	next := newNotice(sequence)
	require.Equal(t, protocol.CodeHistoryFull, a.history.CheckCapacity(next).Code)
	require.Nil(t, a.history.DeleteThrough(100).CheckCapacity(next))
}

func TestSendersAtTheirShareLeaveSpaceForOthers(t *testing.T) {
	var a archive
	sequence := uint64(0)
	send := func(sender string, byteCount int) (isAccepted bool) {
		message := newMessage(sequence+1, startTime, byteCount)
		if message.From = sender; a.history.CheckCapacity(message) != nil {
			return false
		}
		sequence++
		a.addMessage(message)
		return true
	}
	// The other senders outnumber those that a span accounts for.
	flood := func(sender string) (byteCount int) {
		for ; send(sender, 4000); byteCount += 4000 {
			require.True(t, send("student-"+strconv.Itoa(int(sequence%97)), 100))
		}
		return byteCount
	}
	require.InEpsilon(t, messages.MaxHistoryBytes/2, flood("first"), 0.05)
	firstEnd := sequence
	require.InEpsilon(t, messages.MaxHistoryBytes/4, flood("second"), 0.08)
	require.Less(t, proto.Size(a.history.Encode()), (19+30)<<10)

	a.history = messages.DecodeHistory(a.history.Encode())
	require.False(t, send("first", 10))
	require.True(t, send("tutor", protocol.MaxContentBytes))
	a.history = a.history.DeleteThrough(firstEnd)
	require.True(t, send("first", 10))
}

func TestMessagesExpireByAgeAndInAnEmptyRoom(t *testing.T) {
	var history messages.History
	for index, delay := range []time.Duration{0, 59 * time.Minute, time.Hour} {
		history = history.Append(newMessage(uint64(index+1), startTime.Add(delay), 10))
	}
	require.Zero(t, history.Expire(startTime.Add(messages.MinRetention+59*time.Minute)).DeletedThrough)
	require.EqualValues(t, 2, history.Expire(startTime.Add(messages.MinRetention+time.Hour)).DeletedThrough)

	emptySince := startTime.Add(2 * time.Hour)
	expiry := emptySince.Add(messages.EmptyRoomRetention)
	history = history.SetOccupancy(false, emptySince)
	require.False(t, history.Expire(expiry.Add(-time.Millisecond)).IsEmpty())
	require.True(t, history.Expire(expiry).IsEmpty())
	require.False(t, history.SetOccupancy(true, expiry.Add(-time.Second)).Expire(expiry).IsEmpty(), "a join keeps the history")
}

func TestRoomRateHoldsAcrossSendersAndARejectionCostsNothing(t *testing.T) {
	limiter := messages.NewLimiter(messages.Rates{Sender: 10, Room: 25, Burst: time.Second})
	require.Nil(t, limiter.Spend("ada", 10, startTime))
	require.ErrorContains(t, limiter.Spend("ada", 1, startTime), "sender has exceeded")
	require.Nil(t, limiter.Spend("bob", 10, startTime))
	require.ErrorContains(t, limiter.Spend("eve", 10, startTime), "room has exceeded")
	require.Nil(t, limiter.Spend("eve", 5, startTime))
	require.Nil(t, limiter.Spend("ada", 10, startTime.Add(time.Second)))
}

func TestSegmentStoresAChatInUnderHalfOfItsCountedBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var a archive
	countedBytes := 0
	for sequence := uint64(1); len(a.segments) == 0; sequence++ {
		message := newMessage(sequence, startTime.Add(time.Duration(sequence)*7*time.Second), 0)
		message.From, message.Name = "0b9d6c1e-52f7-4a38-9c44-7e21d3a8f60"+strconv.Itoa(random.IntN(8)), "Student Name"
		for range 60 {
			message.Data += string(rune('a' + random.IntN(26)))
		}
		countedBytes += messages.CountBytes(message)
		a.addMessage(message)
	}
	require.Less(t, len(a.segments[0].Data), countedBytes/2)
}
