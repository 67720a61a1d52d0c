//go:build linux

package network_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// maxQueuedPackets bounds the packets in transit in one direction of a link.
const maxQueuedPackets = 4096

var (
	roundTripTime = flag.Duration("rtt", 80*time.Millisecond, "round-trip time of each phone's links")
	lossFraction  = flag.Float64("loss", 0, "fraction of packets that each phone's links drop in each direction, from 0 to 1")
)

// link connects a phone to an access network, with delay and loss. It carries IP packets between two TUN
// devices, because many kernels lack the netem qdisc.
type link struct {
	// isBlocked drops every packet, while both devices stay up.
	isBlocked atomic.Bool
}

type delayedPacket struct {
	data         []byte
	deliveryTime time.Time
}

// startLink gives the phone's namespace a default route with routeMetric. subnetIndex must be unique among running phones.
func startLink(t *testing.T, phoneName string, network accessNetwork, subnetIndex uint8, routeMetric int) *link {
	subnet := fmt.Sprint(network.privatePrefix, ".", subnetIndex)
	gateway := createDevice(t, network.name, phoneName, subnet+".1")
	phone := createDevice(t, phoneName, network.name, subnet+".2")
	runScript(t, "ip -n %s route add default dev %s metric %d", phoneName, network.name, routeMetric)
	started := &link{}
	go started.forwardPackets(gateway, phone)
	go started.forwardPackets(phone, gateway)
	return started
}

// forwardPackets runs one direction of the link until source is closed.
func (l *link) forwardPackets(destination, source *os.File) {
	queue := make(chan delayedPacket, maxQueuedPackets)
	defer close(queue)
	go func() {
		for packet := range queue {
			time.Sleep(time.Until(packet.deliveryTime))
			_, _ = destination.Write(packet.data) // A device that is down returns EIO, which counts as loss.
		}
	}()
	buffer := make([]byte, math.MaxUint16)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		if !l.isBlocked.Load() && rand.Float64() >= *lossFraction {
			queue <- delayedPacket{bytes.Clone(buffer[:byteCount]), time.Now().Add(*roundTripTime / 2)}
		}
	}
}

func createDevice(t *testing.T, namespace, deviceName, address string) *os.File {
	device, err := openTUN(deviceName)
	require.NoError(t, err)
	t.Cleanup(func() { _ = device.Close() })
	runScript(t, `
		ip link set %[2]s netns %[1]s
		ip -n %[1]s address add %[3]s/24 dev %[2]s
		ip -n %[1]s link set %[2]s up`, namespace, deviceName, address)
	return device
}

// openTUN creates a device that lasts until the file is closed. Each read or write transfers one IP packet.
func openTUN(deviceName string) (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, fmt.Errorf("device name %q: %w", deviceName, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	// os.OpenFile would add the descriptor to the poller before TUNSETIFF, when it cannot be polled yet.
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, os.NewSyscallError("open /dev/net/tun", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("ioctl TUNSETIFF", err)
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}
