package netem

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
)

// flowIdleTimeout is how long a proxy keeps the socket of a source to which the target sends nothing.
const flowIdleTimeout = time.Minute

// datagramFlows relays UDP in both directions, with a socket toward the target for each source, as a NAT does.
type datagramFlows struct {
	socket net.PacketConn
	target string
	link   *Link
	// flows maps the address of each source to its net.Conn.
	flows sync.Map
}

// relayFlows runs until ctx ends.
func (p *Proxy) relayFlows(ctx context.Context, socket net.PacketConn) {
	context.AfterFunc(ctx, func() { socket.Close() })
	link := NewLink(Profile{RTT: p.config.RTT}, rand.New(rand.NewPCG(rand.Uint64(), 0)), func(string, string) *Gate { return p.config.Gate })
	defer link.Close()
	f := &datagramFlows{socket: socket, target: p.config.Target, link: link}
	for buffer := make([]byte, 1<<16); ; {
		size, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if flow, err := f.getFlow(ctx, source); err == nil {
			_, _ = flow.Write(buffer[:size])
		}
	}
}

func (f *datagramFlows) getFlow(ctx context.Context, source net.Addr) (net.Conn, error) {
	if flow, isKnown := f.flows.Load(source.String()); isKnown {
		return flow.(net.Conn), nil
	}
	flow, err := f.link.Dial(ctx, "udp", f.target)
	if err == nil {
		f.flows.Store(source.String(), flow)
		go f.returnDatagrams(ctx, flow, source)
	}
	return flow, err
}

func (f *datagramFlows) returnDatagrams(ctx context.Context, flow net.Conn, source net.Addr) {
	defer flow.Close()
	defer f.flows.Delete(source.String())
	defer context.AfterFunc(ctx, func() { flow.Close() })()
	for buffer := make([]byte, 1<<16); ; {
		_ = flow.SetReadDeadline(time.Now().Add(flowIdleTimeout)) // fails only if flow is closed
		size, err := flow.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			_, _ = f.socket.WriteTo(buffer[:size], source)
		}
	}
}
