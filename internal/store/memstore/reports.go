package memstore

import (
	"bytes"
	"context"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

type report struct {
	recipient, sender string
	data              []byte
}

// PutReports implements store.Store.
func (s *Store) PutReports(_ context.Context, sender string, reports map[string][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reports = slices.DeleteFunc(s.reports, func(stored report) bool { return stored.sender == sender && reports[stored.recipient] != nil })
	previousCount := len(s.reports)
	for _, node := range s.nodes {
		if data := reports[node.Incarnation]; data != nil {
			s.reports = append(s.reports, report{recipient: node.Incarnation, sender: sender, data: bytes.Clone(data)})
		}
	}
	if len(s.reports) > previousCount {
		s.revision++
	}
	return nil
}

// TakeReports implements store.Store.
func (s *Store) TakeReports(_ context.Context, recipient string) (reports [][]byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reports = slices.DeleteFunc(s.reports, func(stored report) bool {
		isTaken := stored.recipient == recipient && len(reports) < store.MaxReportCount
		if isTaken {
			reports = append(reports, stored.data)
		}
		return isTaken
	})
	if len(reports) > 0 {
		s.revision++
	}
	return reports, nil
}
