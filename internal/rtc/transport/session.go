package transport

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/parity"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// maxClosedInboundCount is how many closed incoming streams keep their replay windows.
	maxClosedInboundCount = 64
	// maxRTCPSenderCount exceeds the tracks of a full room. Firefox sends each section's RTCP from its own SSRC.
	maxRTCPSenderCount = 1024
	// defaultRoundTripTime applies until the first measurement.
	defaultRoundTripTime = 80 * time.Millisecond
)

// Session is the SRTP and SRTCP state of one transport. Streams may be opened and closed at any time.
// Encryption requires HasKeys. Without keys, no incoming packet is authentic.
type Session struct {
	// RoundTripTime paces repeated feedback. The caller updates it.
	RoundTripTime time.Duration
	// RetransmissionBudget is shared by the session's senders.
	RetransmissionBudget rtpstream.RetransmissionBudget
	// Estimator gets the packets that are sent and the feedback on them. The caller applies its limit.
	Estimator congestion.Estimator

	// UsesParity tells that the other end sends and accepts parity. The caller sets it.
	UsesParity bool
	// UsesPacketIDs tells that the other end understands rtpstream.PacketID. It is part of what EncryptRTP writes, so the
	// caller must not change it once that has got a packet with an id.
	UsesPacketIDs bool
	// RepeatsDatagrams tells that the other end's retransmissions are identical to their originals. The caller sets it.
	RepeatsDatagrams bool

	// FollowsAdvances tells that the other end may move to another node, which continues the numbers under a higher
	// rollover counter. The caller sets it before the first packet.
	FollowsAdvances bool

	keys          *Keys
	senders       rtpstream.SenderRegistry
	closedInbound windowHistory
	// unopenedInbound has the streams that ReceiveUnboundRTP has seen and closedInbound lacks, such as those of RTX.
	unopenedInbound windowHistory
	// arrivalSSRC is the stream of the last packet in arrivals.
	arrivals    congestion.Recorder
	arrivalSSRC uint32
	// arrivalExtensionID is the header extension with the transport-wide number, or 0. Bundled streams share it
	// (RFC 9143, section 12).
	arrivalExtensionID uint8

	// feedbackSSRC is the sender of all outgoing SRTCP packets, and rtcpIndex is the last one's index.
	feedbackSSRC, rtcpIndex uint32
	remoteRTCP              windowHistory
	feedbackBudget          rtpstream.FeedbackBudget
}

// Inbound is the state of one incoming stream.
type Inbound struct {
	rtpstream.Receiver
	window       rtpstream.ReplayWindow
	failureCount uint64
	// numbers separates the RTP numbers from the SRTP indexes. It is nil unless the session FollowsAdvances.
	numbers *rtpstream.ReplayWindow
	// isContinued lasts from ContinueInbound until the first original packet.
	isContinued bool
	// decoder is nil unless parity may follow for the newest frame.
	decoder *parity.Decoder
}

// NewSession returns a Session without keys.
func NewSession() *Session {
	return &Session{RoundTripTime: defaultRoundTripTime, feedbackSSRC: rand.Uint32()}
}

// SetKeys installs the result of the handshake.
func (s *Session) SetKeys(keys *Keys) { s.keys = keys }

// FeedbackSSRC returns the sender SSRC of outgoing feedback.
func (s *Session) FeedbackSSRC() uint32 { return s.feedbackSSRC }

// HasKeys reports whether SetKeys was called.
func (s *Session) HasKeys() bool { return s.keys != nil }

// OpenSender starts an outgoing stream, whose SSRC must not be open.
func (s *Session) OpenSender(stream table.Stream) *rtpstream.Sender {
	return s.senders.OpenSender(stream)
}

// CloseSender releases an outgoing stream.
func (s *Session) CloseSender(sender *rtpstream.Sender) {
	s.senders.CloseSender(sender)
}

// ExpectInbound takes a negotiated stream whose SSRC may be unknown, so that feedback covers the padding that precedes it.
func (s *Session) ExpectInbound(stream table.Stream) {
	s.arrivalExtensionID = cmp.Or(stream.Extensions.TransportSequence, s.arrivalExtensionID)
}

// OpenInbound starts an incoming stream. If its SSRC was closed recently, it keeps its replay window.
func (s *Session) OpenInbound(stream table.Stream) *Inbound {
	inbound := &Inbound{Receiver: rtpstream.NewReceiver(stream)}
	s.ExpectInbound(stream)
	if window := s.closedInbound.findWindow(stream.SSRC); window != nil {
		inbound.window = *window
	}
	return inbound
}

// CloseInbound releases an incoming stream and cancels its feedback.
func (s *Session) CloseInbound(inbound *Inbound) {
	inbound.CancelFeedback()
	if s.HasKeys() {
		s.closedInbound.addWindow(inbound.Stream().SSRC, inbound.window, maxClosedInboundCount)
	}
}

// windowHistory holds the replay windows of the most recently added SSRCs.
type windowHistory []windowRecord

type windowRecord struct {
	ssrc   uint32
	window *rtpstream.ReplayWindow
}

// findWindow returns nil for an unknown ssrc.
func (h *windowHistory) findWindow(ssrc uint32) *rtpstream.ReplayWindow {
	for _, record := range slices.Backward(*h) {
		if record.ssrc == ssrc {
			return record.window
		}
	}
	return nil
}

// addWindow stores and returns a copy of window, which supersedes any earlier one of ssrc. It evicts the
// oldest of maxWindowCount windows.
func (h *windowHistory) addWindow(ssrc uint32, window rtpstream.ReplayWindow, maxWindowCount int) *rtpstream.ReplayWindow {
	*h = appendBounded(*h, windowRecord{ssrc, &window}, maxWindowCount)
	return &window
}
