package negotiation

import (
	"fmt"

	"github.com/wovenleaf/rsfu/internal/platform/recovery"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// Negotiator is one side of one transport. It is not safe for concurrent use.
type Negotiator struct {
	config Config
	intent intent
	ssrcs  ssrcRegistry

	// The result of the last completed exchange. These slices are replaced, never modified.
	sections           []section
	bundleTag          string
	sending, receiving []table.Stream
	local, remote      sdp.Endpoint
	// previousCredentials are the local ones before the last ICE restarts, newest first.
	previousCredentials []table.Credentials
	// extensionIDs has the ids that the peer has proposed, also for extensions that this side has declined.
	extensionIDs table.Extensions
	// labels is keyed by stream name.
	labels map[string]table.Label

	// pending is the outstanding local offer, or nil in the stable state.
	pending *pendingOffer
	// lastReply is the outcome of the peer's latest offer, or nil. A new offer proves that the peer
	// no longer needs the outcome of an earlier one.
	lastReply *protocol.OfferReply

	sessionID uint64
	// These counters are not restored by a rollback.
	version, lastOfferID, nextMid uint64
	isPaused, needsRestart        bool
	// remoteVersion is the session version of the peer's last applied description.
	remoteVersion uint64
	// allocatedCount is how many SSRCs of Config.FirstSSRC's block have been used. expiredSSRCs are those of RenewSSRCs.
	allocatedCount uint32
	expiredSSRCs   []uint32
}

// New returns a stable Negotiator with an empty intent.
func New(config Config) *Negotiator {
	n := &Negotiator{
		config:    config,
		intent:    intent{rejected: map[string]bool{}},
		ssrcs:     ssrcRegistry{},
		local:     sdp.Endpoint{Fingerprint: config.Fingerprint, Candidates: config.Candidates},
		sessionID: uint64(config.Random.Int64()),
	}
	n.generateCredentials()
	return n
}

// Reset forgets every section, offer and intent, and keeps both endpoints. It turns a standby
// transport, whose ICE and DTLS are established, into a new one.
func (n *Negotiator) Reset() {
	fresh := New(n.config)
	fresh.local, fresh.remote, fresh.sessionID, fresh.version = n.local, n.remote, n.sessionID, n.version
	fresh.previousCredentials, fresh.allocatedCount = n.previousCredentials, n.allocatedCount
	*n = *fresh
}

// SetIntent records a copy of the tracks that this side wants to send. Of tracks with the same id,
// the first counts. The next Negotiate, Receive or Resend in the stable state offers the change.
func (n *Negotiator) SetIntent(tracks []Track) {
	n.intent.setTracks(tracks)
}

// Negotiate makes an offer if the state is stable and the intent differs from Sending.
// While an offer is outstanding, it only starts spare streams.
func (n *Negotiator) Negotiate() Output {
	var output Output
	if started := n.startSpareStreamsEarly(&output); started != nil {
		output.Message = &protocol.Negotiation{Started: started}
		return output
	}
	output.setMessage(nil, n.createOfferIfNeeded(&output))
	return output
}

// Receive handles the reply in message, then its offer, and only then makes the next local offer,
// so that neither side can starve the other. After an error the transport must be discarded.
// A panic is returned as an error too, because it can have damaged only this Negotiator.
func (n *Negotiator) Receive(message protocol.Negotiation) (output Output, err error) {
	err = recovery.Call(func() (err error) {
		output, err = n.receiveMessage(message)
		return err
	})
	return output, err
}

func (n *Negotiator) receiveMessage(message protocol.Negotiation) (Output, error) {
	var output Output
	if message.Reply != nil {
		if err := n.receiveReply(message.Reply, &output); err != nil {
			return Output{}, fmt.Errorf("reply to offer %d: %w", message.Reply.OfferID, err)
		}
	}
	var reply *protocol.OfferReply
	if message.Offer != nil {
		var err error
		if reply, err = n.receiveOffer(message.Offer, &output); err != nil {
			return Output{}, fmt.Errorf("offer %d: %w", message.Offer.ID, err)
		}
		n.lastReply = reply
	}
	n.receiveStartedStreams(message.Started, &output)
	if message.NeedsRestart {
		n.RequestRestart()
	}
	output.setMessage(reply, n.createOfferIfNeeded(&output))
	return output, nil
}

// Resend returns what the previous connection may have lost: the last reply, then the outstanding
// offer, or a new offer if one is needed.
func (n *Negotiator) Resend() Output {
	var output Output
	if n.pending != nil {
		output.setMessage(n.lastReply, n.pending.message)
	} else {
		output.setMessage(n.lastReply, n.createOfferIfNeeded(&output))
	}
	return output
}

// PendingOfferID returns the id of the outstanding local offer, or 0 in the stable state.
func (n *Negotiator) PendingOfferID() uint64 {
	if n.pending == nil {
		return 0
	}
	return n.pending.message.ID
}

// Sending returns the local streams that the peer has accepted, in section order. A spare stream is among
// them from the offer that names its track. The result is immutable.
func (n *Negotiator) Sending() []table.Stream { return n.sending }

// IsEnding reports whether the outstanding local offer removes stream, which is one of Sending.
func (n *Negotiator) IsEnding(stream table.Stream) bool {
	return n.pending != nil && n.pending.endingSSRCs[stream.SSRC]
}

// Receiving returns the peer's accepted streams, in section order. The result is immutable.
// A browser keeps a section's SSRC, so an SSRC can reappear with another track id.
func (n *Negotiator) Receiving() []table.Stream { return n.receiving }

// Local returns this side's endpoint. Its credentials change when the peer restarts ICE.
func (n *Negotiator) Local() sdp.Endpoint { return n.local }

// GetPreviousCredentials returns a table.Transport.PreviousCredentials. The result is immutable.
func (n *Negotiator) GetPreviousCredentials() []table.Credentials { return n.previousCredentials }

// Remote returns the peer's endpoint, or false until an exchange has accepted a section.
func (n *Negotiator) Remote() (sdp.Endpoint, bool) { return n.remote, n.remote.Fingerprint != "" }
