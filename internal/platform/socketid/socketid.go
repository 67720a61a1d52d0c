// Package socketid identifies a listening socket across machines. A process that holds a socket can thus prove
// that an earlier holder has exited, which no timeout or refused connection can.
package socketid

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"strings"
)

// ID is zero if the system has no boot id or network namespace id, as outside Linux.
type ID struct {
	// Machine survives a reboot. It is empty without /etc/machine-id.
	Machine string
	Boot    string
	// Address has the network namespace and the bound address.
	Address string
	// Lock is a result of AcquireLock. Unlike Address, it survives the restart of a container.
	Lock string
}

// Read returns the ID of the socket that this process has bound to address, without SO_REUSEPORT.
func Read(address netip.AddrPort) ID {
	boot := hashFile("/proc/sys/kernel/random/boot_id")
	namespace, err := os.Readlink("/proc/self/ns/net")
	if err != nil || boot == "" || address.Port() == 0 {
		return ID{}
	}
	return ID{Machine: hashFile("/etc/machine-id"), Boot: boot, Address: namespace + " " + address.String()}
}

// hashFile returns "" for a missing or blank file. machine-id(5) asks that the id itself not be exposed.
func hashFile(path string) string {
	content, _ := os.ReadFile(path)
	text := strings.TrimSpace(string(content))
	if text == "" {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte("rsfu "+text)))
}

// Excludes reports whether no other process can hold other while this one holds id.
func (id ID) Excludes(other ID) bool {
	if id.Boot == other.Boot {
		return id.Boot != "" && (id.Address == other.Address || id.Lock != "" && id.Lock == other.Lock)
	}
	return id.Machine != "" && id.Machine == other.Machine
}
