package promises_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// lateRequestTimeout bounds the interception of a request, and the wait for the reply to its delivery.
const lateRequestTimeout = 2 * time.Second

// lateFaults deliver a request after its sender has abandoned it and a later one is confirmed. They exempt nothing.
var lateFaults = faultSet{
	"late-admin-command": newLateUnban(func(i *injection, unban adminRequest) func() {
		return func() { i.lateLedger.callAdminAPI(i.active, i.drawAdminNode(i.random), unban, &struct{}{}) }
	}),
	"late-peer-call": newLateUnban((*injection).interceptPeerCall),
	"late-hello": func(i *injection) {
		student := drawElement(i.random, drawElement(i.random, i.rooms).participants[1:])
		student.lateHello.Store(i)
		select {
		case student.reloadRequests <- struct{}{}:
		default:
		}
	},
}

// newLateUnban bans a new identity between the abandonment and the delivery of its unban. abandonUnban returns nil if it fails.
func newLateUnban(abandonUnban func(*injection, adminRequest) (deliverRequest func())) func(*injection) {
	return func(i *injection) {
		calls, cancel := context.WithTimeout(i.t.Context(), *duration+recoveryTimeout)
		defer cancel()
		ledger := i.lateLedger
		identity, unban := fmt.Sprintf("visitor-%d", len(ledger.commands)), commandRequests[history.Unban]
		unban.path, unban.key, unban.precondition = fmt.Sprintf(unban.path, identity), fmt.Sprint("abandoned-", i.random.Uint64()), new("0")
		ledger.callAdminAPI(i.active, i.drawAdminNode(i.random), unban, &struct{}{})
		if deliverRequest := abandonUnban(i, unban); deliverRequest != nil {
			i.logFault(identity)
			ledger.sendCommand(calls, i.random, history.Ban, identity)
			deliverRequest()
		}
	}
}

// interceptPeerCall abandons unban once its node has sent it to the owner.
func (i *injection) interceptPeerCall(unban adminRequest) (deliverRequest func()) {
	ctx, cancel := context.WithTimeout(i.active, lateRequestTimeout)
	defer cancel()
	var delivery atomic.Value
	i.network.peerInterceptor.Store(new(func(peerAddress string, data []byte) bool {
		if !bytes.Contains(data, []byte(unban.key)) {
			return false
		}
		request := bytes.Clone(data)
		delivery.Store(func() {
			if connection, err := net.DialTimeout("tcp", peerAddress, lateRequestTimeout); err == nil {
				sendLateRequest(connection, request)
			}
		})
		cancel()
		return true
	}))
	defer i.network.peerInterceptor.Store(nil)
	i.lateLedger.callAdminAPI(ctx, i.drawAdminNode(i.random), unban, &struct{}{})
	deliverRequest, _ = delivery.Load().(func())
	return deliverRequest
}

// sendLateRequest closes connection at the first byte of the reply.
func sendLateRequest(connection net.Conn, request []byte) {
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(lateRequestTimeout))
	_, _ = connection.Write(request)
	_, _ = bufio.NewReader(connection).ReadByte()
}

// helloInterceptor passes only the WebSocket upgrade of a connection, and outlives its Close.
type helloInterceptor struct {
	net.Conn
	writeCount  atomic.Int64
	handleHello func(frame []byte)
}

func (c *helloInterceptor) Write(data []byte) (int, error) {
	switch c.writeCount.Add(1) {
	case 1:
		return c.Conn.Write(data)
	case 2:
		c.handleHello(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *helloInterceptor) Close() error {
	return c.SetReadDeadline(time.Now())
}

// joinAfterReload joins again. In a late-hello fault it first abandons a join, whose hello follows the new session.
func (p *participant) joinAfterReload(calls context.Context) {
	if i := p.lateHello.Swap(nil); i != nil {
		if connection, hello := p.abandonJoin(calls); hello != nil {
			defer func() {
				defer connection.Close()
				if p.session.Load() != nil {
					i.logFault(p.identity)
					sendLateRequest(connection, hello)
				}
			}()
		}
	}
	p.joinRoom(calls, true)
}

// abandonJoin returns an upgraded connection to the last owner, and the hello that was not sent on it, or nil.
func (p *participant) abandonJoin(calls context.Context) (connection net.Conn, hello []byte) {
	ctx, cancel := context.WithTimeout(calls, lateRequestTimeout)
	defer cancel()
	var interception sync.Once
	dialNode := func(dialContext context.Context, network, address string) (net.Conn, error) {
		if ctx.Err() != nil {
			return nil, errors.New("join is abandoned")
		}
		dialed, err := p.link.Dial(dialContext, network, address)
		if err != nil {
			return nil, err
		}
		return &helloInterceptor{Conn: dialed, handleHello: func(frame []byte) {
			interception.Do(func() { connection, hello = dialed, frame })
			cancel()
		}}, nil
	}
	_, _ = client.Join(ctx, client.Config{URLs: []string{p.room.run.cluster.Nodes[p.nodeIndex.Load()].URL}, Token: p.token, Dial: dialNode})
	interception.Do(func() {})
	return connection, hello
}
