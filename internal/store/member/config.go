package member

import (
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Limits of Config.ElectionTimeout. The upper one is etcd's.
const (
	minElectionTimeout = 100 * time.Millisecond
	maxElectionTimeout = 50 * time.Second
)

// maxQuotaMiB is the largest database that etcd recommends.
const maxQuotaMiB = 8 << 10

// Config configures a member. Addresses are HOST:PORT.
type Config struct {
	// Name is this member's key in Members.
	Name          string
	DataDirectory string
	// Members maps the name of every member, this one included, to its advertised peer address.
	Members map[string]string
	// ListenAddress and AdvertisedAddress are those of the client port, which nodes dial.
	ListenAddress     string
	AdvertisedAddress string
	PeerListenAddress string
	// TLSDirectory holds ca.pem, cert.pem and key.pem for mutual TLS on both ports. It may be empty
	// only if every address is on loopback.
	TLSDirectory string
	// ElectionTimeout is how long a follower waits for its leader. Raft adds up to as much at random.
	ElectionTimeout time.Duration
	// HistoryRetention is both the period of compaction and the minimum history that it keeps.
	HistoryRetention time.Duration
	// QuotaMiB is the database size at which the store refuses writes. 0 selects etcd's default, 2 GiB.
	QuotaMiB int64
	Logger   *slog.Logger
}

func (c Config) validate() error {
	if err := checkName(c.Members, c.Name); err != nil {
		return err
	}
	if c.ElectionTimeout < minElectionTimeout || c.ElectionTimeout > maxElectionTimeout {
		return fmt.Errorf("election timeout %v must be between %v and %v", c.ElectionTimeout, minElectionTimeout, maxElectionTimeout)
	}
	if c.HistoryRetention < time.Second {
		return fmt.Errorf("history retention %v must be at least 1s", c.HistoryRetention)
	}
	if c.QuotaMiB < 0 || c.QuotaMiB > maxQuotaMiB {
		return fmt.Errorf("quota-mib is %d, expected 1 to %d, or 0 for the default", c.QuotaMiB, maxQuotaMiB)
	}
	if err := validateAdvertisedAddress(c.AdvertisedAddress); err != nil {
		return fmt.Errorf("advertised client address %q: %w", c.AdvertisedAddress, err)
	}
	if err := validateMembers(c.Members); err != nil {
		return err
	}
	return c.checkPlaintextAddresses()
}

func checkName(members map[string]string, name string) error {
	if _, ok := members[name]; !ok {
		return fmt.Errorf("member name %q is not among the members %q", name, slices.Sorted(maps.Keys(members)))
	}
	return nil
}

func validateMembers(members map[string]string) error {
	namesByAddress := make(map[string]string)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		address := members[name]
		if name == "" || strings.ContainsAny(name, "=,&;+% ") {
			return fmt.Errorf("member name %q must not be empty or contain a space or any of =,&;+%%", name)
		}
		if err := validateAdvertisedAddress(address); err != nil {
			return fmt.Errorf("peer address %q of member %q: %w", address, name, err)
		}
		if other, ok := namesByAddress[address]; ok {
			return fmt.Errorf("members %q and %q have the same peer address %q", other, name, address)
		}
		namesByAddress[address] = name
	}
	return nil
}

func validateAdvertisedAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("port is %q, expected a number from 1 to 65535", port)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("host is %q, but an advertised address needs a host that others can dial", host)
	}
	return nil
}
