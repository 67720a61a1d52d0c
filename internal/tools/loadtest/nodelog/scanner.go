// Package nodelog reads what the nodes of a local cluster log about rooms and addresses.
package nodelog

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
)

// Scanner follows the nodes' JSON logs. Each query first reads the lines added since the last
// one. It is safe for concurrent use.
type Scanner struct {
	paths []string

	mutex     sync.Mutex
	offsets   []int64
	ownership report.Ownership
	// mediaNodes maps a UDP address to the index of the node that announced it last.
	mediaNodes map[string]int
	err        error
}

// NewScanner takes the path of each node's log, by index.
func NewScanner(paths []string) *Scanner {
	return &Scanner{paths: paths, offsets: make([]int64, len(paths)), mediaNodes: map[string]int{}}
}

// CountOwnershipChanges also returns any error of an earlier query.
func (s *Scanner) CountOwnershipChanges() (report.Ownership, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanFiles()
	return s.ownership, s.err
}

// FindMediaNode returns the index of the node with that UDP address, or -1.
func (s *Scanner) FindMediaNode(address string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanFiles()
	if index, found := s.mediaNodes[address]; found {
		return index
	}
	return -1
}

func (s *Scanner) scanFiles() {
	for nodeIndex := range s.paths {
		if err := s.scanFile(nodeIndex); err != nil {
			s.err = fmt.Errorf("read node log: %w", err)
		}
	}
}

// scanFile leaves an unterminated last line for the next call.
func (s *Scanner) scanFile(nodeIndex int) error {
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
func (s *Scanner) scanLine(nodeIndex int, line []byte) {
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
		case store.ClaimLapse, store.ClaimCrash, store.ClaimSuspected, store.ClaimUnreachable, store.ClaimIsolated, store.ClaimEvacuation, store.ClaimOrphan, store.ClaimRegionLost:
			s.ownership.Takeovers++
		case store.ClaimRebalance, store.ClaimReturn:
			s.ownership.Rebalances++
		case store.ClaimHandover:
			s.ownership.Handovers++
		}
	}
}
