package mirror

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

var (
	startTime = time.Unix(1000, 0)
	masterKey = []byte("sixteen byte key")
	uplink    = Uplink{Uplink: table.Uplink{Stream: table.Stream{TrackID: "camera", Codec: codec.VP8, SSRC: 1 << 31, PayloadType: 96}}}
)

// pair has one transport with one uplink and one downlink.
type pair struct {
	t testing.TB
	*Sender
	receiver  *Receiver
	transport *Transport
	downlink  *Downlink
	progress  Progress
}

func newPair(t testing.TB) *pair {
	keys, err := transport.NewKeys(srtp.ProtectionProfileAeadAes128Gcm, srtp.SessionKeys{
		LocalMasterKey: masterKey, LocalMasterSalt: make([]byte, 12), RemoteMasterKey: masterKey, RemoteMasterSalt: make([]byte, 12),
	})
	require.NoError(t, err)
	session, random := transport.NewSession(), rand.New(rand.NewPCG(1, 1))
	session.SetKeys(keys)
	p := &pair{t: t, Sender: NewSender(1, random), receiver: NewReceiver(random), progress: Progress{SSRC: uplink.SSRC, NextIndex: 70_000}}
	p.transport = p.OpenTransport(Association{Keys: session.ExportKeys()})
	p.downlink = p.transport.OpenDownlink(0)
	require.True(t, p.downlink.RecordPacket(startTime, 0, Mapping{TransportID: 1, Offsets: rtpstream.Offsets{Index: 1<<64 - 70_000}}))
	return p
}

// exchangeMessage returns the message, which has had its reply at now.
func (p *pair) exchangeMessage(now time.Time) []byte {
	p.transport.SetUplinks([]Uplink{uplink}, func(Uplink) Progress { return p.progress })
	data := p.GetMessage()
	if data != nil {
		reply, _, err := p.receiver.ReceiveMessage(now, data)
		require.NoError(p.t, err)
		require.True(p.t, p.ReceiveReply(now, reply))
	}
	return data
}

func TestKeysAreSentOnceAndOnlyAfterTheStandbysToken(t *testing.T) {
	p := newPair(t)
	require.False(t, bytes.Contains(p.exchangeMessage(startTime), masterKey))
	require.True(t, bytes.Contains(p.exchangeMessage(startTime), masterKey))
	require.Equal(t, uplinkState{uplink, p.progress}, p.receiver.transports[1].uplinks[uplink.SSRC])
	require.Nil(t, p.exchangeMessage(startTime), "nothing has changed")

	p.progress.NextIndex += 5
	require.Less(t, len(p.exchangeMessage(startTime)), 32)
	p.CloseTransport(p.transport)
	p.exchangeMessage(startTime)
	require.Empty(t, p.receiver.transports)
}

func TestNewMappingWaitsForOneReply(t *testing.T) {
	p := newPair(t)
	p.exchangeMessage(startTime)
	p.exchangeMessage(startTime)
	require.False(t, p.downlink.RecordPacket(startTime, 1, Mapping{TransportID: 2}))
	p.downlink.SetStable(true)
	require.True(t, p.IsUrgent())
	p.exchangeMessage(startTime.Add(3 * time.Millisecond))
	require.False(t, p.IsUrgent())
	require.True(t, p.downlink.RecordPacket(startTime, 2, Mapping{TransportID: 2}))
	require.Equal(t, Counts{Deferrals: 1, DeferredTime: 3 * time.Millisecond}, p.TakeCounts())
}

func TestSamplesOfASilentStandbyAreBounded(t *testing.T) {
	p := newPair(t)
	for range 1000 {
		sample := p.transport.NewSample(make([]byte, 1000), true)
		sample.AddUnpredictableOutput()
		p.AddSample(sample)
	}
	require.Less(t, len(p.GetMessage()), maxSampleBytes+2000)
}

func FuzzReceiveMessage(f *testing.F) {
	seed := newPair(f)
	seed.exchangeMessage(startTime)
	f.Add(seed.exchangeMessage(startTime))
	sample := seed.transport.NewSample(append([]byte{0x80, 96, 0, 0, 0, 0, 0, 0, 0x80, 0, 0, 0}, make([]byte, 40)...), true)
	sample.AddOutput(seed.downlink, codec.VP8, rtpstream.Packet{})
	seed.AddSample(sample)
	f.Add(seed.exchangeMessage(startTime))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := newPair(t)
		for range 2 {
			p.exchangeMessage(startTime)
			receiver := *p.receiver
			if _, _, err := receiver.ReceiveMessage(startTime, data); err != nil {
				require.NotContains(t, err.Error(), string(masterKey))
			}
		}
		p.ReceiveReply(startTime, data)
	})
}
