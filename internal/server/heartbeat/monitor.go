// Package heartbeat connects a health.Detector to UDP sockets and the clock.
package heartbeat

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/platform/fdtable"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	secretPurpose = "node heartbeat"
	// maxReadCount bounds the work of one Step during a flood. It exceeds what the socket's buffer holds by default.
	maxReadCount = 1024
)

// Monitor sends and receives the heartbeats of one incarnation.
type Monitor struct {
	// ReportLateness, if it is set before Run, gets the results of health.Detector.PollLateness. It must not block.
	ReportLateness func(health.Lateness)
	// CountMediaPackets, if it is set before Run, returns the number of datagrams that the media port has read.
	CountMediaPackets func() uint64

	// descriptor is not registered with Go's poller, so that a datagram wakes no thread. Run reads it once per interval.
	descriptor int
	// secret authenticates sent heartbeats, and any of acceptedSecrets received ones.
	secret          []byte
	acceptedSecrets [][]byte
	startTime       time.Time
	// updates are applied to the detector by Run.
	updates *mailbox.Mailbox[func(*health.Detector)]

	// outgoing is nil while Run is not running.
	outgoing atomic.Pointer[outgoingHeartbeat]
	// sentIndex is the index of the last interval in which a goroutine began to send.
	sentIndex   atomic.Int64
	isSuspended atomic.Bool

	// The remaining fields belong to Run. receivers is indexed by incarnation.
	receivers    map[string]*receiver
	goroutines   sync.WaitGroup
	mediaSilence health.MediaSilenceDetector
	buffer       [health.MaxDatagramSize]byte
}

type outgoingHeartbeat struct {
	health.Heartbeat
	senderName string
	receivers  []*receiver
}

// Listen binds the UDP port of address.
func Listen(address netip.AddrPort, key auth.Key) (*Monitor, error) {
	secrets, err := key.DeriveSecrets(secretPurpose)
	if err != nil {
		return nil, err
	}
	var acceptedSecrets [][]byte
	for _, secret := range secrets {
		acceptedSecrets = append(acceptedSecrets, []byte(secret))
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	descriptor, err := fdtable.DuplicateToTop(socket)
	if err != nil {
		return nil, err
	}
	return &Monitor{
		descriptor: descriptor, secret: acceptedSecrets[0], acceptedSecrets: acceptedSecrets, startTime: time.Now(),
		updates: mailbox.New[func(*health.Detector)](), receivers: map[string]*receiver{},
		ReportLateness: func(health.Lateness) {}, CountMediaPackets: func() uint64 { return 0 },
	}, nil
}

// Close closes the port. Run must have returned.
func (m *Monitor) Close() {
	_ = syscall.Close(m.descriptor)
}

// SetMembers calls health.Detector.SetMembers. It is safe for concurrent use.
func (m *Monitor) SetMembers(members []health.Member) {
	m.updates.Put(func(detector *health.Detector) { detector.SetMembers(members) })
}

// SetSuspended stops or resumes sending. It is safe for concurrent use.
func (m *Monitor) SetSuspended(isSuspended bool) {
	m.isSuspended.Store(isSuspended)
}

// SendIfDue sends the heartbeat of the current interval, unless another goroutine has. It never blocks.
// Busy goroutines call it, because Run may wait for over 100 ms while many others are runnable.
func (m *Monitor) SendIfDue() {
	now := time.Since(m.startTime)
	index, sentIndex := int64(now/health.Interval), m.sentIndex.Load()
	if index <= sentIndex || !m.sentIndex.CompareAndSwap(sentIndex, index) {
		return
	}
	if outgoing := m.outgoing.Load(); outgoing != nil && len(outgoing.receivers) > 0 && !m.isSuspended.Load() {
		heartbeat := outgoing.Heartbeat
		heartbeat.Timestamp = now
		datagram := heartbeat.Encode(m.secret, outgoing.senderName)
		for _, receiver := range outgoing.receivers {
			receiver.sendDatagram(datagram)
		}
	}
}

// Run acts for the incarnation self until ctx ends. reportEvent must not block.
func (m *Monitor) Run(ctx context.Context, self protocol.Node, reportEvent func(health.Event)) {
	defer m.goroutines.Wait()
	defer m.outgoing.Store(nil)
	detector := health.NewDetector(self.Incarnation)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-m.updates.Ready():
		}
		for _, update := range m.updates.TakeAll() {
			update(detector)
		}
		// The clock is read before the socket, so that a stall between the two is not counted as silence.
		now := time.Since(m.startTime)
		events := detector.Step(now, m.readHeartbeats())
		for _, lateness := range detector.PollLateness() {
			m.ReportLateness(lateness)
		}
		for _, event := range events {
			reportEvent(event)
		}
		heartbeat, members := detector.BuildHeartbeat()
		heartbeat.IsMediaSilent = m.mediaSilence.Step(now, m.CountMediaPackets())
		m.outgoing.Store(&outgoingHeartbeat{Heartbeat: heartbeat, senderName: self.Name, receivers: m.updateReceivers(ctx, members)})
		m.SendIfDue()
		timer.Reset(health.Interval - time.Since(m.startTime)%health.Interval)
	}
}

// readHeartbeats empties the socket, and drops the datagrams that are not authentic.
func (m *Monitor) readHeartbeats() (heartbeats []health.Heartbeat) {
	for range maxReadCount {
		size, err := syscall.Read(m.descriptor, m.buffer[:])
		if err != nil {
			break
		}
		for _, secret := range m.acceptedSecrets {
			if heartbeat, err := health.DecodeHeartbeat(secret, m.buffer[:size]); err == nil {
				heartbeats = append(heartbeats, heartbeat)
				break
			}
		}
	}
	return heartbeats
}

// updateReceivers returns the receivers of members, and stops all others.
func (m *Monitor) updateReceivers(ctx context.Context, members []health.Member) []*receiver {
	receivers := make([]*receiver, len(members))
	for index, member := range members {
		if m.receivers[member.Incarnation] == nil {
			m.receivers[member.Incarnation] = m.startReceiver(ctx, member)
		}
		receivers[index] = m.receivers[member.Incarnation]
	}
	for incarnation, receiver := range m.receivers {
		if !slices.Contains(receivers, receiver) {
			receiver.stop()
			delete(m.receivers, incarnation)
		}
	}
	return receivers
}

func (m *Monitor) startReceiver(ctx context.Context, member health.Member) *receiver {
	ctx, cancel := context.WithCancel(ctx)
	started := &receiver{stop: cancel, reportRefusal: func() {
		m.updates.Put(func(detector *health.Detector) { detector.RecordRefusal(member.Incarnation) })
	}}
	m.goroutines.Go(func() { started.maintainSocket(ctx, member.PeerURL) })
	return started
}
