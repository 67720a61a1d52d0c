//go:build linux

// Package network_test runs docs/deployment.md on the kernel's network stack, in namespaces that have no
// route to any real network.
//
//	phone ── wifi ───── NAT ──┐         ┌── DNS server, haproxy
//	    └─── cellular ─ NAT ──┴─ public ┴── host-1, host-2, host-3 ── private
//
// The test binary runs itself in several roles: once in the sandbox, which holds the two bridges, and once
// for each phone, so that the SDK uses the default dialer, resolver and trusted certificates.
package network_test

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const roleVariable = "RSFU_NETWORK_TEST_ROLE"

// errUnsupported is set if this machine cannot run the tests.
var errUnsupported error

func TestMain(m *testing.M) {
	var err error
	switch os.Getenv(roleVariable) {
	case "phone":
		err = runPhone(os.Args[1], os.Args[2])
	case "probe":
		err = probeKernel()
	case "sandbox":
		if err = mountPrivateFiles(); err == nil {
			m.Run()
		}
	default:
		if errUnsupported = checkSupport(); errUnsupported != nil {
			m.Run()
			return
		}
		sandbox := newSandboxCommand("sandbox")
		sandbox.Stdout, sandbox.Stderr = os.Stdout, os.Stderr
		err = sandbox.Run()
	}
	if err != nil {
		log.Fatal(err)
	}
}

// newSandboxCommand runs this binary as the root of new user, mount and network namespaces.
func newSandboxCommand(role string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), roleVariable+"="+role)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command
}

func checkSupport() error {
	// Debian leaves this directory out of an ordinary user's PATH.
	if err := os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin"); err != nil {
		return err
	}
	for _, tool := range []string{"ip", "nft", "haproxy"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("needs the packages iproute2, nftables and haproxy: %w", err)
		}
	}
	if output, err := newSandboxCommand("probe").CombinedOutput(); err != nil {
		return fmt.Errorf("needs user and network namespaces with TUN, veth, bridges and NAT: %w: %s", err, output)
	}
	return nil
}

// probeKernel uses each kernel feature that the tests need once.
func probeKernel() error {
	if err := mountPrivateFiles(); err != nil {
		return err
	}
	_, err := openTUN("probe")
	return errors.Join(err, executeScript(`
		ip netns add probe
		ip link add name public type bridge
		ip link add name outer type veth peer name inner netns probe
		ip netns exec probe nft '`+natRules+`'`))
}

// mountPrivateFiles gives the sandbox its own /run, where `ip netns` keeps namespaces, and its own resolv.conf.
// Mounts never propagate out of a new user namespace.
func mountPrivateFiles() error {
	const privatePath = "/run/sandbox-resolv.conf"
	systemPath, err := filepath.EvalSymlinks("/etc/resolv.conf")
	if err != nil {
		return err
	}
	if err := syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount /run: %w", err)
	}
	if strings.HasPrefix(systemPath, "/run/") {
		return errors.Join(os.MkdirAll(filepath.Dir(systemPath), 0o755), os.WriteFile(systemPath, []byte(resolverConfig), 0o644))
	}
	if err := os.WriteFile(privatePath, []byte(resolverConfig), 0o644); err != nil {
		return err
	}
	return os.NewSyscallError("mount "+systemPath, syscall.Mount(privatePath, systemPath, "", syscall.MS_BIND, ""))
}
