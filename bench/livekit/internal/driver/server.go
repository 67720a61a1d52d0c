package driver

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"

	"github.com/prometheus/procfs"
)

// signalingPort is below the kernel's ephemeral range, so no client socket takes it during a restart.
const signalingPort = 17880

var signalingAddress = fmt.Sprintf("127.0.0.1:%d", signalingPort)

// server is a process of LiveKit, or the Node.js process of mediasoup. Its output goes to standard error.
type server struct {
	process *os.Process
	exited  chan struct{}
	// childPIDs are mediasoup's workers.
	childPIDs []int
}

// startServer executes commandLine and returns once signalingAddress accepts connections.
func startServer(commandLine []string) (*server, error) {
	listener, err := net.Listen("tcp4", signalingAddress)
	if err != nil {
		return nil, fmt.Errorf("the signaling port is not free: %w", err)
	}
	listener.Close()

	command := exec.Command(commandLine[0], commandLine[1:]...)
	// Environment variables could override the loopback settings.
	command.Env = []string{"PATH=" + os.Getenv("PATH")}
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Start(); err != nil {
		return nil, err
	}
	s := &server{process: command.Process, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // the server logs the cause of an unexpected exit
		close(s.exited)
	}()
	if !waitUntil(func() bool { return s.hasExited() || isListening() }) || s.hasExited() {
		s.kill()
		return nil, fmt.Errorf("LiveKit did not listen on %s: %v", signalingAddress, command.ProcessState)
	}
	return s, nil
}

func isListening() bool {
	connection, err := net.Dial("tcp4", signalingAddress)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func (s *server) hasExited() bool {
	select {
	case <-s.exited:
		return true
	default:
		return false
	}
}

// kill sends SIGKILL and waits for the exit.
func (s *server) kill() {
	_ = s.process.Kill() // fails only if the process has exited
	<-s.exited
}

// usage is cumulative since the start of each process.
type usage struct {
	serverCPUSeconds, driverCPUSeconds float64
	serverPeakRSSBytes                 int64
}

// readUsage reads the counters that rsfu's load tool reads for its nodes: utime, stime and VmHWM.
func (s *server) readUsage() (total usage, err error) {
	if total.driverCPUSeconds, _, err = readProcessUsage(os.Getpid()); err != nil {
		return usage{}, err
	}
	for _, pid := range append([]int{s.process.Pid}, s.childPIDs...) {
		cpuSeconds, peakRSSBytes, err := readProcessUsage(pid)
		if err != nil {
			return usage{}, err
		}
		total.serverCPUSeconds += cpuSeconds
		total.serverPeakRSSBytes += peakRSSBytes
	}
	return total, nil
}

func readProcessUsage(pid int) (cpuSeconds float64, peakRSSBytes int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, fmt.Errorf("read resource usage: %w", err)
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	return stat.CPUTime(), int64(status.VmHWM), errors.Join(statError, statusError)
}
