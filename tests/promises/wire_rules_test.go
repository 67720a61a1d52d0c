package promises_test

import (
	"encoding/binary"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// sentPacket is one datagram of a node. trackIndex selects one of two tracks of the tutor, and sourceNumber that track's packet.
type sentPacket struct {
	rollover       uint32
	sequenceNumber uint16
	trackIndex     int
	sourceNumber   uint64
}

// auditPackets sends packets to a student 10 s into a run. prepareLog gets the id of the first track.
func auditPackets(t *testing.T, packets []sentPacket, prepareLog func(log *permissionLog, trackID string)) (reports []string) {
	key, c, permissions := masterKey{1}, newCapture(nil), newPermissionLog()
	c.findKeys(slices.Concat(mirroredKeyPrefix, key[:], make([]byte, len(key))))
	context, err := srtp.CreateContext(key[:masterKeyBytes], key[masterKeyBytes:], srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	report, err := context.EncryptRTCP(nil, []byte{0x80, 201, 0, 1, 0, 0, 0, 9}, nil)
	require.NoError(t, err)
	socket := &capturedSocket{receiver: &participant{identity: "student", room: &room{permissions: permissions}}, datagrams: []capturedDatagram{{data: report}}}
	c.sockets = append(c.sockets, socket)
	var trackIDs [2]string
	for index := range trackIDs {
		trackIDs[index] = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo}).ID()
		c.addTrack(trackIDs[index], "tutor")
	}
	prepareLog(permissions, trackIDs[0])
	for _, packet := range packets {
		payload, err := binary.Append(slices.Concat(vp8InterframeHeader, []byte(trackIDs[packet.trackIndex])), binary.BigEndian, payloadSuffix{packet.sourceNumber, 10 * time.Second})
		require.NoError(t, err)
		plaintext, err := (&rtp.Packet{Header: rtp.Header{Version: 2, SSRC: 1, SequenceNumber: packet.sequenceNumber}, Payload: payload}).Marshal()
		require.NoError(t, err)
		context.SetROC(1, packet.rollover)
		datagram, err := context.EncryptRTP(nil, plaintext, nil)
		require.NoError(t, err)
		socket.datagrams = append(socket.datagrams, capturedDatagram{data: datagram})
	}
	return auditWire(t, c).reports
}

func requireFirstReport(t *testing.T, expected string, reports []string) {
	if expected == "" {
		require.Empty(t, reports)
		return
	}
	require.NotEmpty(t, reports, expected)
	require.Contains(t, reports[0], expected)
}

func TestWireAuditDetectsWrongNumbering(t *testing.T) {
	for expected, packets := range map[string][]sentPacket{
		"":                            {{0, 5, 0, 1}, {0, 5, 0, 1}, {1, 5, 0, 1}, {1, 9000, 0, 2}, {0, 6, 0, 2}},
		"one nonce has two datagrams": {{1, 5, 0, 1}, {1, 5, 0, 2}},
		"one number has two contents": {{1, 5, 0, 1}, {0, 5, 0, 2}},
		"one SSRC has two tracks":     {{0, 5, 0, 1}, {0, 6, 1, 2}},
		"one packet has two numbers":  {{0, 5, 0, 1}, {1, 9000, 0, 1}},
	} {
		requireFirstReport(t, expected, auditPackets(t, packets, func(*permissionLog, string) {}))
	}
}

func TestWireAuditDetectsMediaAfterAConfirmation(t *testing.T) {
	for expected, event := range map[string]protocol.Event{
		"the track is muted":             {Type: protocol.EventModeratorMuted, Identity: "tutor", Kinds: []protocol.TrackKind{protocol.KindVideo}},
		"the track is not published":     {Type: protocol.EventGrantsChanged, Identity: "tutor", Grants: &protocol.Grants{}},
		"the receiver has no session":    {Type: protocol.EventLeft, Identity: "student"},
		"the receiver is not subscribed": {Type: protocol.EventUnsubscribed, Identity: "student"},
		"the receiver in red":            {Type: protocol.EventGroups, GroupChanges: []protocol.GroupChange{{Identity: "student", Group: "red"}}},
	} {
		for confirmedAt, expected := range map[time.Duration]string{9 * time.Second: expected, 11 * time.Second: ""} {
			requireFirstReport(t, expected, auditPackets(t, []sentPacket{{}}, func(log *permissionLog, trackID string) {
				log.addEvent(protocol.Event{Sequence: 1, Type: protocol.EventPublished, Identity: "tutor", Track: &protocol.Track{ID: trackID, Kind: protocol.KindVideo}}, 0)
				event.Sequence, event.TrackID = 2, trackID
				log.addEvent(event, confirmedAt)
				log.addCommand(history.Command{Kind: history.Mute, Status: http.StatusOK, Sequence: 2}, confirmedAt)
			}))
		}
	}
}

func TestWireAuditDetectsEarlierMediaForANewMemberOfAGroup(t *testing.T) {
	for joinedAt, expected := range map[time.Duration]string{12 * time.Second: "the publisher is in red", 10 * time.Second: ""} {
		requireFirstReport(t, expected, auditPackets(t, []sentPacket{{}}, func(log *permissionLog, _ string) {
			assignGroup := func(sequence uint64, identity string, start time.Duration) {
				log.addEvent(protocol.Event{Sequence: sequence, Type: protocol.EventGroups, GroupChanges: []protocol.GroupChange{{Identity: identity, Group: "red"}}}, start+1)
				log.addCommand(history.Command{Kind: history.AssignGroups, Key: identity, Status: http.StatusOK, Sequence: sequence, Start: start}, start+2)
			}
			assignGroup(1, "tutor", 0)
			assignGroup(2, "student", joinedAt)
		}))
	}
}
