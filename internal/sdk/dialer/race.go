package dialer

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// attemptDelay is the head start of each handshake and lookup, as in RFC 8305.
	attemptDelay   = 250 * time.Millisecond
	maxLookupCount = 2
)

// race is one call of Dialer.DialContext. It dials each address once, and one of them twice.
type race struct {
	dialer     *Dialer
	host, port string

	lookupResults                   chan error
	lookupCount, pendingLookupCount int
	dialResults                     chan dialResult
	// pendingAddresses are the dialedAddresses without a result, oldest first.
	dialedAddresses, pendingAddresses []netip.Addr
	hasRepeatedDial                   bool
}

type dialResult struct {
	address    netip.Addr
	connection net.Conn
	err        error
}

// run returns the first connection. The caller cancels ctx afterward, which closes the others.
func (r *race) run(ctx context.Context) (net.Conn, error) {
	timer := time.NewTimer(attemptDelay)
	defer timer.Stop()
	r.dialNextAddress(ctx)
	r.startLookup(ctx)
	var lastErr error
	for r.pendingLookupCount+len(r.pendingAddresses) > 0 {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			r.repeatSlowSteps(ctx)
			timer.Reset(attemptDelay)
		case err := <-r.lookupResults:
			r.pendingLookupCount, lastErr = r.pendingLookupCount-1, cmp.Or(lastErr, err)
			if len(r.pendingAddresses) == 0 && r.dialNextAddress(ctx) {
				timer.Reset(attemptDelay)
			}
		case result := <-r.dialResults:
			if result.err == nil {
				r.dialer.preferAddress(r.host, result.address)
				return result.connection, nil
			}
			index := slices.Index(r.pendingAddresses, result.address)
			r.pendingAddresses, lastErr = slices.Delete(r.pendingAddresses, index, index+1), result.err
			r.dialNextAddress(ctx)
		}
	}
	return nil, cmp.Or[error](lastErr, &net.DNSError{Err: "no address", Name: r.host, IsNotFound: true})
}

func (r *race) repeatSlowSteps(ctx context.Context) {
	if r.pendingLookupCount > 0 && r.lookupCount < maxLookupCount {
		r.startLookup(ctx)
	}
	if hasDialed := r.dialNextAddress(ctx); !hasDialed && !r.hasRepeatedDial && len(r.pendingAddresses) > 0 {
		r.hasRepeatedDial = true
		r.startDial(ctx, r.pendingAddresses[0])
	}
}

func (r *race) startLookup(ctx context.Context) {
	r.lookupCount++
	r.pendingLookupCount++
	go func() { r.lookupResults <- r.dialer.refreshAddresses(ctx, r.host) }()
}

func (r *race) dialNextAddress(ctx context.Context) (hasDialed bool) {
	for _, address := range r.dialer.listAddresses(r.host) {
		if !slices.Contains(r.dialedAddresses, address) {
			r.startDial(ctx, address)
			return true
		}
	}
	return false
}

func (r *race) startDial(ctx context.Context, address netip.Addr) {
	r.dialedAddresses, r.pendingAddresses = append(r.dialedAddresses, address), append(r.pendingAddresses, address)
	go func() {
		connection, err := r.dialer.network.DialContext(ctx, "tcp", net.JoinHostPort(address.Unmap().String(), r.port))
		select {
		case r.dialResults <- dialResult{address: address, connection: connection, err: err}:
		case <-ctx.Done():
			if err == nil {
				_ = connection.Close()
			}
		}
	}()
}
