// Listener joins the room of RSFU_TOKEN at RSFU_URL, and logs its events and packets until Ctrl-C or
// the end of its session.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func main() {
	ctx, stopNotifying := signal.NotifyContext(context.Background(), os.Interrupt)
	session, err := client.Join(ctx, client.Config{
		URLs:     []string{os.Getenv("RSFU_URL")},
		Token:    os.Getenv("RSFU_TOKEN"),
		OnEvent:  func(event protocol.Event) { log.Println("event", event.Identity, event.Type) },
		OnPacket: func(packet client.Packet) { log.Println("packet", packet.TrackID, len(packet.RTP.Payload)) },
	})
	if err != nil {
		log.Fatal(err)
	}
	select {
	case <-ctx.Done():
	case <-session.Done(): // Leave returns the reason.
	}
	stopNotifying()
	if err := session.Leave(context.Background()); err != nil {
		log.Fatal(err)
	}
}
