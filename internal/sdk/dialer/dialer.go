// Package dialer opens TCP connections without waiting out a lost DNS query, a lost SYN or a dead address.
//
// A net.Dialer waits for each of them: its resolver merges concurrent lookups into the lost one for 5 s, the
// kernel repeats a SYN after 1 s, and without a deadline it never leaves a silent address.
package dialer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Up to maxDetachedLookupCount lookups outlive their dials, for at most lookupTimeout.
	maxDetachedLookupCount = 16
	lookupTimeout          = 10 * time.Second
)

// Dialer remembers the addresses of the hosts that it has dialed. It is safe for concurrent use.
type Dialer struct {
	network Network
	// detachedLookups is a semaphore.
	detachedLookups chan struct{}

	mutex sync.Mutex
	// addressesByHost has the result of each host's last lookup, the most promising address first.
	addressesByHost map[string][]netip.Addr
}

// Network is what a Dialer needs from the operating system.
type Network interface {
	// LookupHost sends its own query, even while another one for host is pending.
	LookupHost(ctx context.Context, host string) ([]netip.Addr, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// SystemNetwork is the real Network.
type SystemNetwork struct{ net.Dialer }

// LookupHost uses a new resolver, because each one merges its concurrent lookups.
func (*SystemNetwork) LookupHost(ctx context.Context, host string) ([]netip.Addr, error) {
	resolver := net.Resolver{PreferGo: net.DefaultResolver.PreferGo, Dial: net.DefaultResolver.Dial}
	return resolver.LookupNetIP(ctx, "ip", host)
}

// New returns a Dialer that knows no addresses.
func New(network Network) *Dialer {
	return &Dialer{network: network, detachedLookups: make(chan struct{}, maxDetachedLookupCount), addressesByHost: map[string][]netip.Addr{}}
}

// DialContext is like that of a net.Dialer. For the network "tcp", it races the host's known addresses
// against a new lookup, and repeats a lookup or a handshake that is slow.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || network != "tcp" {
		return d.network.DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := race{dialer: d, host: host, port: port, lookupResults: make(chan error, maxLookupCount), dialResults: make(chan dialResult)}
	return r.run(ctx)
}

// lookUpHost outlives ctx if it can. Otherwise a DNS server that is slower than a dial's timeout would never
// be heard, and an outdated address that still accepts connections would win every race.
func (d *Dialer) lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	select {
	case d.detachedLookups <- struct{}{}:
		defer func() { <-d.detachedLookups }()
		ctx = context.WithoutCancel(ctx)
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return d.network.LookupHost(ctx, host)
}

// refreshAddresses replaces the addresses of host, and keeps the order of those that remain.
func (d *Dialer) refreshAddresses(ctx context.Context, host string) error {
	found, err := d.lookUpHost(ctx, host)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	addresses := slices.DeleteFunc(d.addressesByHost[host], func(address netip.Addr) bool { return !slices.Contains(found, address) })
	for _, address := range interleaveFamilies(found) {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	d.addressesByHost[host] = addresses
	return nil
}

// interleaveFamilies alternates between IPv6 and IPv4 addresses, as RFC 8305 recommends.
func interleaveFamilies(addresses []netip.Addr) []netip.Addr {
	addresses = slices.Clone(addresses)
	for index := 1; index < len(addresses); index++ {
		remaining, followsIPv4 := addresses[index:], addresses[index-1].Unmap().Is4()
		if other := slices.IndexFunc(remaining, func(address netip.Addr) bool { return address.Unmap().Is4() != followsIPv4 }); other > 0 {
			remaining[0], remaining[other] = remaining[other], remaining[0]
		}
	}
	return addresses
}

func (d *Dialer) listAddresses(host string) []netip.Addr {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.addressesByHost[host])
}

// preferAddress makes address the first one of host, unless a lookup has removed it.
func (d *Dialer) preferAddress(host string, address netip.Addr) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	addresses := d.addressesByHost[host]
	if index := slices.Index(addresses, address); index > 0 {
		addresses[0], addresses[index] = address, addresses[0]
	}
}
