package client_test

import (
	"context"
	"log"
	"os"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// This example joins a room with a microphone track, mutes it and leaves.
func Example() {
	ctx := context.Background()
	// An Opus encoder passes its packets to microphone.WriteRTP.
	microphone := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	session, err := client.Join(ctx, client.Config{
		URLs:     []string{"wss://rsfu.example.com"},
		Token:    os.Getenv("RSFU_TOKEN"),
		Tracks:   []*client.LocalTrack{microphone},
		OnEvent:  func(event protocol.Event) { log.Println(event.Identity, event.Type) },
		OnPacket: func(packet client.Packet) { log.Println(packet.TrackID, len(packet.RTP.Payload)) },
	})
	if err != nil {
		log.Fatal(err)
	}
	if _, err := session.SetMuted(microphone.ID(), true).Wait(ctx); err != nil {
		log.Fatal(err)
	}
	if err := session.Leave(ctx); err != nil {
		log.Fatal(err)
	}
}
