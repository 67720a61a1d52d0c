package runner

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/wovenleaf/rsfu/internal/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/store"
)

// logScanner follows the nodes' JSON logs. Each query first reads the lines added since the last
// one. It is safe for concurrent use.
type logScanner struct {
	paths []string

	mutex     sync.Mutex
	offsets   []int64
	ownership report.Ownership
	// mediaNodes maps a UDP address to the index of the node that announced it last.
	mediaNodes map[string]int
	err        error
}

func newLogScanner(paths []string) *logScanner {
	return &logScanner{paths: paths, offsets: make([]int64, len(paths)), mediaNodes: map[string]int{}}
}

// countOwnershipChanges also returns any error of an earlier query.
func (s *logScanner) countOwnershipChanges() (report.Ownership, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanFiles()
	return s.ownership, s.err
}

// findMediaNode returns the index of the node with that UDP address, or -1.
func (s *logScanner) findMediaNode(address string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanFiles()
	if index, found := s.mediaNodes[address]; found {
		return index
	}
	return -1
}

func (s *logScanner) scanFiles() {
	for nodeIndex := range s.paths {
		if err := s.scanFile(nodeIndex); err != nil {
			s.err = fmt.Errorf("read node log: %w", err)
		}
	}
}

// scanFile leaves an unterminated last line for the next call.
func (s *logScanner) scanFile(nodeIndex int) error {
	file, err := os.Open(s.paths[nodeIndex])
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Seek(s.offsets[nodeIndex], io.SeekStart); err != nil {
		return err
	}
	for reader := bufio.NewReader(file); ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.offsets[nodeIndex] += int64(len(line))
		s.scanLine(nodeIndex, line)
	}
}

// scanLine ignores lines that are not JSON, such as those of the Go runtime.
func (s *logScanner) scanLine(nodeIndex int, line []byte) {
	var entry struct {
		Message        string            `json:"msg"`
		Reason         store.ClaimReason `json:"reason"`
		MediaAddresses []string          `json:"media_addresses"`
	}
	if json.Unmarshal(line, &entry) != nil {
		return
	}
	switch entry.Message {
	case "node ready":
		for _, address := range entry.MediaAddresses {
			s.mediaNodes[address] = nodeIndex
		}
	case "stale write refused":
		s.ownership.StaleWritesRefused++
	case "room claimed":
		switch entry.Reason {
		case store.ClaimLapse, store.ClaimCrash, store.ClaimUnreachable, store.ClaimOrphan:
			s.ownership.Takeovers++
		case store.ClaimHandover:
			s.ownership.Handovers++
		}
	}
}
