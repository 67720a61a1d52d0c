package promises_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
)

// The recorders are not part of the history, so these faults exempt nothing there.
var recorderFaults = faultSet{
	"recorder-kill":    func(i *injection) { i.restartRecorder(syscall.SIGKILL) },
	"recorder-restart": func(i *injection) { i.restartRecorder(syscall.SIGTERM) },
}

// recordings has the run's `rsfu record` processes, and what they must have saved.
type recordings struct {
	run       *run
	directory string
	// clockOrigin is the wall time at which the run's clock was 0.
	clockOrigin time.Time

	// processMutex guards processes and killTimes.
	processMutex sync.Mutex
	processes    []*exec.Cmd
	killTimes    []time.Time

	deliveryMutex sync.Mutex
	// deliveries has, by track id, the packets that any participant has received.
	deliveries map[string]*trackDeliveries
}

type trackDeliveries struct {
	room      *room
	sendTimes map[uint64]time.Duration
}

func newRecordings(r *run) *recordings {
	return &recordings{run: r, directory: filepath.Join(*outputDirectory, "recordings"), clockOrigin: time.Now().Add(-r.readClock()), deliveries: map[string]*trackDeliveries{}}
}

func (r *recordings) addDelivery(trackID string, room *room, packet payloadSuffix) {
	if *recorderProcessCount == 0 {
		return
	}
	r.deliveryMutex.Lock()
	defer r.deliveryMutex.Unlock()
	if r.deliveries[trackID] == nil {
		r.deliveries[trackID] = &trackDeliveries{room, map[uint64]time.Duration{}}
	}
	r.deliveries[trackID].sendTimes[packet.Number] = packet.Sent
}

func (r *recordings) startProcesses(active context.Context) {
	r.processMutex.Lock()
	defer r.processMutex.Unlock()
	assert.NoError(r.run.t, os.RemoveAll(r.directory))
	for index := 0; index < *recorderProcessCount && r.run.waitForFinalization(active); index++ {
		r.processes = append(r.processes, r.startProcess(index))
	}
}

func (r *recordings) startProcess(index int) *exec.Cmd {
	cluster := r.run.cluster
	arguments := []string{
		"--pdeathsig=KILL", *binaryPath, "record", "--urls", strings.Join(cluster.URLs(), ","), "--key-file", cluster.KeyPath, "--admin-token-file", r.run.adminTokenPath, "--output-directory", r.directory,
	}
	for _, node := range cluster.Nodes {
		arguments = append(arguments, "--admin-urls", node.AdminURL)
	}
	log, err := os.OpenFile(filepath.Join(*outputDirectory, fmt.Sprintf("recorder-%d.log", index)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	assert.NoError(r.run.t, err)
	defer log.Close()
	process := exec.CommandContext(r.run.t.Context(), "setpriv", arguments...)
	process.Stderr = log
	assert.NoError(r.run.t, process.Start())
	time.Sleep(time.Second) // Until the process has installed its handler, SIGTERM ends it with an error.
	return process
}

// stopProcess requires processMutex. A recorder must exit with status 0 after SIGTERM.
func (r *recordings) stopProcess(process *exec.Cmd, signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		r.killTimes = append(r.killTimes, time.Now())
	}
	assert.NoError(r.run.t, process.Process.Signal(signal))
	timer := time.AfterFunc(recoveryTimeout, func() { _ = process.Process.Kill() })
	defer timer.Stop()
	if err := process.Wait(); signal == syscall.SIGTERM {
		assert.NoError(r.run.t, err, "a recorder's exit after SIGTERM")
	}
}

func (i *injection) restartRecorder(signal syscall.Signal) {
	r := i.recordings
	r.processMutex.Lock()
	defer r.processMutex.Unlock()
	if len(r.processes) > 0 {
		index := i.random.IntN(len(r.processes))
		i.logFault(fmt.Sprint(index))
		r.stopProcess(r.processes[index], signal)
		time.Sleep(i.random.drawDuration(0, 3))
		r.processes[index] = r.startProcess(index)
	}
}

func (r *recordings) stopProcesses() {
	r.processMutex.Lock()
	defer r.processMutex.Unlock()
	var stops sync.WaitGroup
	for _, process := range r.processes {
		stops.Go(func() { r.stopProcess(process, syscall.SIGTERM) })
	}
	stops.Wait()
}
