// Command participant is built inside the previous release's tree, against its SDK. It joins with the token and the
// URLs in its arguments, sends audio, keeps changing the mute flag of a second track, and prints its status as JSON lines.
// It cannot reach the addresses in the environment variable BLOCKED_ADDRESSES.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func main() {
	var mutex sync.Mutex
	var status struct {
		// PacketNode forwarded the last packet.
		PacketNode                          string
		PacketCount, CommitCount, LeftCount int
	}
	updateStatus := func(update func()) {
		mutex.Lock()
		defer mutex.Unlock()
		update()
	}
	audio := client.TrackConfig{Kind: protocol.KindAudio}
	voice, toggled := client.NewLocalTrack(audio), client.NewLocalTrack(audio)
	session, err := client.Join(context.Background(), client.Config{
		Dial: dialUnlessBlocked, Token: os.Args[1], URLs: os.Args[2:], Tracks: []*client.LocalTrack{voice, toggled},
		OnPacket: func(packet client.Packet) {
			updateStatus(func() { status.PacketNode, status.PacketCount = packet.Node, status.PacketCount+1 })
		},
		OnEvent: func(event protocol.Event) {
			if event.Type == protocol.EventLeft || event.Type == protocol.EventReplaced {
				updateStatus(func() { status.LeftCount++ })
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for isMuted := true; ; isMuted = !isMuted {
			if _, err := session.SetMuted(toggled.ID(), isMuted).Wait(context.Background()); err != nil {
				log.Fatal(err)
			}
			updateStatus(func() { status.CommitCount++ })
			time.Sleep(50 * time.Millisecond)
		}
	}()
	for range time.Tick(20 * time.Millisecond) {
		_ = voice.WriteRTP(&rtp.Packet{Payload: []byte{1}}) // it fails during a move
		updateStatus(func() { err = json.NewEncoder(os.Stdout).Encode(status) })
		if err != nil {
			log.Fatal(err)
		}
	}
}

func dialUnlessBlocked(ctx context.Context, network, address string) (net.Conn, error) {
	if slices.Contains(strings.Fields(os.Getenv("BLOCKED_ADDRESSES")), address) {
		return nil, os.ErrDeadlineExceeded
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}
