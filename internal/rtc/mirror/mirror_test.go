package mirror

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

var (
	startTime = time.Unix(1000, 0)
	masterKey = []byte("sixteen byte key")
	uplink    = Uplink{Stream: table.Stream{TrackID: "camera", Codec: codec.VP8, SSRC: 1 << 31, PayloadType: 96}}
)

const firstSSRC = 5000

type mapLedger map[indexgrant.Token]Outcome

func (l mapLedger) RecordOutcome(_ time.Time, token indexgrant.Token, outcome Outcome) {
	l[token] = outcome
}
func (l mapLedger) GetOutcome(token indexgrant.Token) Outcome { return l[token] }

// pair has one transport with one uplink and one downlink. It is that transport's State.
type pair struct {
	t testing.TB
	*Sender
	now       time.Time
	ledger    mapLedger
	receiver  *Receiver
	transport *Transport
	session   *transport.Session
	signaling []byte
	uplink    UplinkState
	changedAt uint64
}

func newPair(t testing.TB) *pair {
	keys, err := transport.NewKeys(srtp.ProtectionProfileAeadAes128Gcm, srtp.SessionKeys{
		LocalMasterKey: masterKey, LocalMasterSalt: make([]byte, 12), RemoteMasterKey: masterKey, RemoteMasterSalt: make([]byte, 12),
	})
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	p := &pair{t: t, Sender: NewSender(random), now: startTime, session: transport.NewSession(), signaling: []byte("offer"), ledger: mapLedger{}}
	p.session.SetKeys(keys)
	p.receiver, p.uplink = NewReceiver(random, p.ledger), UplinkState{Uplink: uplink, Progress: Progress{NextIndex: 70_000}}
	p.transport = p.OpenTransport(Association{Keys: p.session.ExportKeys()}, firstSSRC)
	_, isAllowed := p.transport.OpenStreamAt(firstSSRC).AssignIndex(0, Mapping{Source{p.transport.ID(), uplink.SSRC}, rtpstream.Offsets{Index: 1<<64 - 70_000}})
	require.True(t, isAllowed)
	p.Redirect(1)
	return p
}

func (p *pair) GetSession() *transport.Session { return p.session }
func (p *pair) GetSignaling() []byte           { return p.signaling }
func (p *pair) GetBindingsVersion() int        { return 1 }
func (p *pair) ListBindings() []Binding        { return []Binding{{table.Label{MID: "1", RID: "f"}, 7, 8}} }

func (p *pair) AppendUplinks(uplinks []UplinkState) []UplinkState { return append(uplinks, p.uplink) }

func (p *pair) GetPosition(uint32) (Position, bool) {
	return Position{Position: rtpstream.Position{Timestamp: 90, SentAt: startTime.Add(-time.Second)}, IsFlowing: true}, true
}

// exchangeMessage returns the message, which has had its reply.
func (p *pair) exchangeMessage() []byte {
	p.transport.RecordState(p.now, p)
	data := p.BuildMessage(p.changedAt+1, p.changedAt, true)
	if data != nil {
		require.True(p.t, p.ReceiveReply(p.deliverMessage(data)))
	}
	return data
}

func (p *pair) deliverMessage(data []byte) []byte {
	reply, err := p.receiver.ReceiveMessage(p.now, data)
	require.NoError(p.t, err)
	return reply
}

func (p *pair) openGrant() indexgrant.Token {
	p.exchangeMessage()
	p.exchangeMessage()
	token, _ := p.GetToken()
	require.True(p.t, p.HasOpenGrant(token))
	return token
}

func TestKeysAreSentOnceAndOnlyAfterTheStandbysToken(t *testing.T) {
	p := newPair(t)
	require.False(t, bytes.Contains(p.exchangeMessage(), masterKey))
	require.True(t, bytes.Contains(p.exchangeMessage(), masterKey))
	require.Nil(t, p.exchangeMessage(), "nothing has changed")

	p.uplink.Progress.NextIndex += 5
	require.Less(t, len(p.exchangeMessage()), 50)
	p.CloseTransport(p.transport)
	p.exchangeMessage()
	require.Empty(t, p.receiver.Activate(p.now).Transports)
}

func TestStandbyHoldsTheLastState(t *testing.T) {
	p := newPair(t)
	p.openGrant()
	list, _ := p.receiver.TakeNewList()
	require.Equal(t, []table.Inheritable{{ID: p.transport.ID(), Epoch: 1, FirstSSRC: firstSSRC + 1<<17, Signaling: p.signaling}}, list)

	p.signaling, p.uplink.Muted, p.uplink.Measurements.Layer.Height = nil, true, 360
	p.exchangeMessage()
	list, _ = p.receiver.TakeNewList()
	require.Nil(t, list[0].Signaling)
	p.changedAt = 9
	require.NotNil(t, p.exchangeMessage(), "the standby must learn that its checkpoint follows the event")

	checkpoint := p.receiver.Activate(p.now)
	inheritance := checkpoint.Transports[p.transport.ID()]
	position, _ := p.GetPosition(firstSSRC)
	require.EqualValues(t, 10, checkpoint.TableSequence)
	require.Equal(t, p.uplink, inheritance.Uplinks[uplink.SSRC].UplinkState)
	require.Equal(t, p.ListBindings(), inheritance.Bindings)
	require.Equal(t, position, inheritance.Positions[firstSSRC])
	require.Equal(t, p.session.FeedbackSSRC(), inheritance.Link.FeedbackSSRC)
}

func TestLateMessageChangesNothing(t *testing.T) {
	p := newPair(t)
	p.openGrant()
	p.uplink.Muted = true
	lateMessage := p.exchangeMessage()
	p.uplink.Muted = false
	p.exchangeMessage()
	p.deliverMessage(lateMessage)
	require.Equal(t, p.uplink, p.receiver.Activate(p.now).Transports[p.transport.ID()].Uplinks[uplink.SSRC].UplinkState)
}

func TestOnlyAStandbyThatIsNotActivatedReleasesItsGrants(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*pair)
		expected Outcome
	}{
		"passive":         {func(*pair) {}, Released},
		"closed":          {func(p *pair) { p.receiver.Release(p.now) }, Released},
		"another session": {func(p *pair) { p.Redirect(2); p.exchangeMessage() }, Released},
		"activated":       {func(p *pair) { p.receiver.Activate(p.now) }, Activated},
		"restarted":       {func(p *pair) { p.receiver = NewReceiver(p.random, mapLedger{}) }, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			request := BuildReleaseRequest(p.openGrant(), true)
			test.change(p)
			require.Equal(t, test.expected, ParseOutcome(p.deliverMessage(request)))
			require.Equal(t, test.expected, ParseOutcome(AnswerRelease(p.ledger, request)))
			require.Empty(t, p.receiver.Activate(p.now).Transports)
		})
	}
}

func FuzzReceiveMessage(f *testing.F) {
	seed := newPair(f)
	f.Add(seed.exchangeMessage())
	f.Add(seed.exchangeMessage())
	f.Add(BuildReleaseRequest(indexgrant.Token{}, true))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := newPair(t)
		p.exchangeMessage()
		if _, err := p.receiver.ReceiveMessage(startTime, data); err != nil {
			require.NotContains(t, err.Error(), string(masterKey))
		}
		p.receiver.TakeNewList()
		p.receiver.Activate(startTime)
		p.ReceiveReply(data)
	})
}
