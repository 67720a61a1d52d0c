package etcdstore

import (
	"context"
	"net/url"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

func formatReportPrefix(recipient string) string {
	return reportPrefix + url.PathEscape(recipient) + "/"
}

// PutReports implements store.Store. A late duplicate only repeats a report.
func (s *Store) PutReports(ctx context.Context, sender string, reports map[string][]byte) error {
	var writes []clientv3.Op
	for recipient, data := range reports {
		key := formatReportPrefix(recipient) + sender
		value, err := encodeRecord(key, &recordpb.Report{Format: baseFormat, Data: data})
		if err != nil {
			return err
		}
		writes = append(writes, transaction{
			conditions: []clientv3.Cmp{requireRevision(nodePrefix+recipient, ">", 0)},
			onSuccess:  []clientv3.Op{clientv3.OpPut(key, value)},
		}.toOperation())
	}
	for chunk := range slices.Chunk(writes, store.MaxReportCount) {
		if _, err := s.executeOperations(ctx, requestTimeout, chunk...); err != nil {
			return err
		}
	}
	return nil
}

// TakeReports implements store.Store. It writes nothing if there is no report, and keeps one that is replaced during the call.
func (s *Store) TakeReports(ctx context.Context, recipient string) ([][]byte, error) {
	result, err := s.executeOperations(ctx, requestTimeout, clientv3.OpGet(formatReportPrefix(recipient),
		clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend), clientv3.WithLimit(store.MaxReportCount)))
	if err != nil || len(result.getEntries(0)) == 0 {
		return nil, err
	}
	var reports [][]byte
	var deletions []clientv3.Op
	for _, entry := range result.getEntries(0) {
		// A damaged report is dropped, because its sender repeats it.
		var record recordpb.Report
		if decodeRecord(entry, &record) == nil {
			reports = append(reports, record.Data)
		}
		deletions = append(deletions, transaction{
			conditions: []clientv3.Cmp{requireRevision(string(entry.Key), "=", entry.ModRevision)},
			onSuccess:  []clientv3.Op{clientv3.OpDelete(string(entry.Key))},
		}.toOperation())
	}
	if _, err := s.executeOperations(ctx, requestTimeout, deletions...); err != nil {
		return nil, err
	}
	return reports, nil
}
