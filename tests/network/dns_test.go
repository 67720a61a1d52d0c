//go:build linux

package network_test

import (
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// resolverConfig has a timeout above restoreTimeout, so that a client that waits for a lost query fails its test.
const resolverConfig = "nameserver " + serviceAddress + "\noptions timeout:30\n"

// dnsServer is the only name server of the sandbox.
type dnsServer struct {
	// addresses has the A records of each name, in the order of the answer.
	addresses map[string][]string
	// droppedNames is the set of names whose next A query gets no response.
	droppedNames sync.Map
}

func startDNSServer(t *testing.T, addresses map[string][]string) *dnsServer {
	socket, err := net.ListenPacket("udp", serviceAddress+":53")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	server := &dnsServer{addresses: addresses}
	go server.serveQueries(socket)
	return server
}

func (s *dnsServer) dropNextQuery(t *testing.T, name string) {
	s.droppedNames.Store(name, true)
	t.Cleanup(func() { s.droppedNames.Delete(name) })
}

func (s *dnsServer) serveQueries(socket net.PacketConn) {
	buffer := make([]byte, 1500)
	for {
		byteCount, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if response, hasResponse := s.answerQuery(buffer[:byteCount]); hasResponse {
			_, _ = socket.WriteTo(response, source)
		}
	}
}

func (s *dnsServer) answerQuery(query []byte) (response []byte, hasResponse bool) {
	var message dnsmessage.Message
	if message.Unpack(query) != nil || len(message.Questions) != 1 {
		return nil, false
	}
	question := message.Questions[0]
	name := strings.TrimSuffix(question.Name.String(), ".")
	message.Response, message.Authoritative = true, true
	if s.addresses[name] == nil {
		message.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		if _, isDropped := s.droppedNames.LoadAndDelete(name); isDropped {
			return nil, false
		}
		for _, address := range s.addresses[name] {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	response, err := message.Pack()
	return response, err == nil
}
