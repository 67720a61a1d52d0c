//go:build linux

package network_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// phone is a process that runs runPhone in its own namespace. It prefers Wi-Fi to its cellular interface.
type phone struct {
	t        *testing.T
	name     string
	wifiLink *link
	commands io.WriteCloser

	mutex   sync.Mutex
	reports []report
}

// startPhone starts joining roomName through the one URL wss://seedName.
func (d *deployment) startPhone(t *testing.T, roomName, seedName string) *phone {
	d.phoneCount++
	p := &phone{t: t, name: fmt.Sprint("phone-", d.phoneCount)}
	createNamespace(t, p.name)
	p.wifiLink = startLink(t, p.name, wifi, uint8(d.phoneCount), 1)
	startLink(t, p.name, cellular, uint8(d.phoneCount), 2)

	token, err := d.runCommand("token", "--key-file", "rsfu-secrets/shared/token-keys/default.key", "--room", roomName, "--identity", p.name)
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	command := newCommand(t, p.name, executable, "wss://"+seedName, token)
	command.Env = []string{roleVariable + "=phone", "GODEBUG=netdns=go", "SSL_CERT_FILE=" + filepath.Join(d.directory, "public/ca.pem")}
	command.Stderr = t.Output()
	p.commands, err = command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, command)
	go p.readReports(json.NewDecoder(output))
	return p
}

func (p *phone) readReports(decoder *json.Decoder) {
	for {
		var next report
		if decoder.Decode(&next) != nil {
			return
		}
		p.mutex.Lock()
		p.reports = append(p.reports, next)
		p.mutex.Unlock()
	}
}

func (p *phone) listReports(matches func(report) bool) (matching []report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range p.reports {
		if matches(r) {
			matching = append(matching, r)
		}
	}
	return matching
}

// waitForReport returns the first report that matches.
func (p *phone) waitForReport(description string, matches func(report) bool) report {
	p.t.Helper()
	waitUntil(p.t, p.name+" "+description, func() bool { return len(p.listReports(matches)) > 0 })
	return p.listReports(matches)[0]
}

func (p *phone) getLastAttachment() attachment {
	reports := p.listReports(func(r report) bool { return r.Attachment != nil })
	return *reports[len(reports)-1].Attachment
}

func (p *phone) sendCommand(command string) {
	_, err := fmt.Fprintln(p.commands, command)
	require.NoError(p.t, err)
}

// disableWifi removes the Wi-Fi address and its routes, as leaving the access point's range does.
func (p *phone) disableWifi() {
	runScript(p.t, "ip -n %s address flush dev wifi", p.name)
}

// preferCellular changes the default route, and leaves the Wi-Fi address in place.
func (p *phone) preferCellular() {
	runScript(p.t, "ip -n %s route delete default dev wifi", p.name)
}
