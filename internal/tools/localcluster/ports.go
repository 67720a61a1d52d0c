package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Random ports lie below the ephemeral ranges of Linux (from 32768, often widened to 16384) and macOS,
// so no client socket takes the port of a process while it is down.
const (
	minRandomPort      = 10000
	maxRandomPort      = 16383
	maxRandomPortTries = 100
	// reservationOffset separates a port from its reservation, because a node binds UDP at its peer port too.
	reservationOffset = 16384
)

// listenAddresses holds the two TCP addresses of a process.
type listenAddresses struct {
	client, peer string
}

// portAllocator chooses loopback ports. It reserves each in the random range by binding a UDP port at
// reservationOffset, which keeps the allocators of other processes away even while nothing listens there.
type portAllocator struct {
	// nextPort is 0 to choose at random.
	nextPort     int
	reservations []net.PacketConn
}

// allocateAddresses allocates the client ports of processCount processes, and then their peer ports.
func (a *portAllocator) allocateAddresses(processCount int) ([]listenAddresses, error) {
	addresses := make([]string, 2*processCount)
	for i := range addresses {
		var err error
		if addresses[i], err = a.allocateAddress(); err != nil {
			return nil, fmt.Errorf("allocate a port: %w", err)
		}
	}
	pairs := make([]listenAddresses, processCount)
	for i := range pairs {
		pairs[i] = listenAddresses{client: addresses[i], peer: addresses[processCount+i]}
	}
	return pairs, nil
}

func (a *portAllocator) allocateAddress() (address string, err error) {
	if a.nextPort != 0 {
		a.nextPort++
		return a.reservePort(a.nextPort - 1)
	}
	for range maxRandomPortTries {
		if address, err = a.reservePort(minRandomPort + rand.IntN(maxRandomPort-minRandomPort+1)); err == nil {
			break
		}
	}
	return address, err
}

func (a *portAllocator) reservePort(port int) (string, error) {
	address := fmt.Sprintf("127.0.0.1:%d", port)
	if port < minRandomPort || port > maxRandomPort {
		return address, checkPortIsFree(address)
	}
	reservation, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", port+reservationOffset))
	if err != nil {
		return "", fmt.Errorf("reserve %s: %w", address, err)
	}
	if err := checkPortIsFree(address); err != nil {
		return "", errors.Join(err, reservation.Close())
	}
	a.reservations = append(a.reservations, reservation)
	return address, nil
}

func checkPortIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return errors.Join(listener.Close(), socket.Close())
}

func (a *portAllocator) releasePorts() error {
	var err error
	for _, reservation := range a.reservations {
		err = errors.Join(err, reservation.Close())
	}
	return err
}

// ReserveAddress returns a loopback address for a process outside any Cluster. No Cluster takes its
// port until release is called.
func ReserveAddress() (address string, release func() error, err error) {
	var allocator portAllocator
	address, err = allocator.allocateAddress()
	return address, allocator.releasePorts, err
}
