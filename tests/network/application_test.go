//go:build linux

package network_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// The lines that a phone's process reads from its standard input.
const (
	commandNotify = "notify"
	commandChange = "change"
)

const (
	packetInterval   = 20 * time.Millisecond
	samplesPerPacket = 960
)

// report is one line of a phone's standard output. One field besides Time is set.
type report struct {
	Time          time.Time
	Attachment    *attachment     `json:",omitempty"`
	Event         *protocol.Event `json:",omitempty"`
	Packet        *audioPayload   `json:",omitempty"`
	State         client.State    `json:",omitempty"`
	IsChangeSaved bool            `json:",omitempty"`
}

type attachment struct {
	SessionID, NodeName string
	Epoch               int64
}

// audioPayload has the size of a 20 ms Opus frame at 32 kbit/s.
type audioPayload struct {
	OpusHeader        byte
	Index             uint32
	SendTimeUnixMicro int64
	_                 [67]byte
}

// runPhone is the application on a phone: it sends audio and reports what it observes, until its standard input ends.
func runPhone(url, token string) error {
	microphone := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	session, err := client.Join(context.Background(), client.Config{
		URLs: []string{url}, Token: token, Tracks: []*client.LocalTrack{microphone},
		OnEvent:       func(event protocol.Event) { writeReport(report{Event: &event}) },
		OnStateChange: func(state client.State) { writeReport(report{State: state}) },
		OnPacket: func(packet client.Packet) {
			var payload audioPayload
			_, err := binary.Decode(packet.RTP.Payload, binary.BigEndian, &payload)
			exitOnError(err)
			writeReport(report{Packet: &payload})
		},
		Trace: &client.Trace{Attached: func(_ uint64, epoch int64, welcome protocol.Welcome) {
			writeReport(report{Attachment: &attachment{SessionID: welcome.SessionID, NodeName: welcome.Node.Name, Epoch: epoch}})
		}},
	})
	if err != nil {
		return err
	}
	go sendAudio(microphone)
	for commands := bufio.NewScanner(os.Stdin); commands.Scan(); {
		switch commands.Text() {
		case commandNotify:
			session.NotifyNetworkChange()
		case commandChange:
			_, err := session.SetMuted(microphone.ID(), false).Wait(context.Background())
			exitOnError(err)
			writeReport(report{IsChangeSaved: true})
		}
	}
	return session.Leave(context.Background())
}

func sendAudio(microphone *client.LocalTrack) {
	payload := audioPayload{OpusHeader: 0xf8}
	for range time.Tick(packetInterval) {
		payload.Index++
		payload.SendTimeUnixMicro = time.Now().UnixMicro()
		encoded, err := binary.Append(nil, binary.BigEndian, payload)
		exitOnError(err)
		// A packet that the SDK refuses counts as lost.
		_ = microphone.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: payload.Index * samplesPerPacket}, Payload: encoded})
	}
}

func writeReport(r report) {
	r.Time = time.Now()
	exitOnError(json.NewEncoder(os.Stdout).Encode(r))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
