package etcdstore

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// ListLeases implements store.Store.
func (s *Store) ListLeases(ctx context.Context) (map[string]int64, error) {
	entries, _, err := s.readPrefix(ctx, leasePrefix, requestTimeout)
	if err != nil {
		return nil, err
	}
	leases := make(map[string]int64, len(entries))
	for _, entry := range entries {
		leases[strings.TrimPrefix(string(entry.Key), leasePrefix)] = entry.ModRevision
	}
	return leases, nil
}

// PutNode implements store.Store. The write requires that the record has not changed since the call
// began, so a late duplicate cannot overwrite the record of a later call.
func (s *Store) PutNode(ctx context.Context, record store.NodeRecord) error {
	key := nodePrefix + record.Incarnation
	value, err := encodeRecord(key, &recordpb.Node{
		Format: baseFormat, MaxFormat: finalizedFormat, Incarnation: encodeIncarnation(record.Node),
		Version: record.Version, Draining: record.Draining, Load: record.Load, Capacity: record.Capacity, Overloaded: record.Overloaded,
		Quorum: record.Quorum, WaitingSessions: record.WaitingSessions, Host: record.Host, Zone: record.Zone, Stalling: record.Stalling,
		KnownSweepRevision: record.KnownSweepRevision, DrainingRoomCount: record.DrainingRoomCount, HasFormerNodes: record.HasFormerNodes,
		LinkLimited: record.LinkLimited, Region: record.Region,
		ReadsReports: record.ReadsReports, MediaAddresses: record.MediaAddresses, ConfiguredCapacity: record.ConfiguredCapacity,
		MachineId: record.PeerSocket.Machine, BootId: record.PeerSocket.Boot, SocketAddress: record.PeerSocket.Address, SocketLock: record.PeerSocket.Lock,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		known, err := s.getKnownRevision()
		if err != nil {
			return err
		}
		result, err := s.execute(ctx, transaction{
			conditions: []clientv3.Cmp{requireRevision(key, "<", known.revision+1)},
			onSuccess:  []clientv3.Op{clientv3.OpPut(key, value)},
			onFailure:  []clientv3.Op{clientv3.OpGet(key)},
		})
		if err != nil || result.succeeded || result.hasValue(value) {
			return err
		}
	}
}

// SweepNode implements store.Store.
func (s *Store) SweepNode(ctx context.Context, lapse store.Lapse) error {
	key := nodePrefix + lapse.Incarnation
	write, err := executeAndDecode(ctx, s, requestTimeout, func(result outcome) (*transaction, error) {
		var record recordpb.Node
		if err := decodeOptionalRecord(result, 0, &record); err != nil || record.Format == 0 || record.Swept {
			return nil, err
		}
		record.Swept, record.Draining, record.Capacity, record.WaitingSessions = true, true, 0, ""
		value, err := encodeRecord(key, &record)
		return &transaction{
			conditions: []clientv3.Cmp{requireLapse(lapse), requireRevision(key, "=", result.getModRevision(0))},
			onSuccess:  []clientv3.Op{clientv3.OpPut(key, value)},
		}, err
	}, clientv3.OpGet(key))
	if err == nil && write != nil {
		_, err = s.execute(ctx, *write)
	}
	return err
}

// RemoveNode implements store.Store.
func (s *Store) RemoveNode(ctx context.Context, lapse store.Lapse) error {
	_, err := s.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireLapse(lapse)},
		onSuccess: []clientv3.Op{
			clientv3.OpDelete(nodePrefix + lapse.Incarnation),
			clientv3.OpDelete(leasePrefix + lapse.Incarnation),
			clientv3.OpDelete(formatReportPrefix(lapse.Incarnation), clientv3.WithPrefix()),
		},
	})
	return err
}

// requireLapse holds for a missing lease whatever lapse.Revision is.
func requireLapse(lapse store.Lapse) clientv3.Cmp {
	return requireRevision(leasePrefix+lapse.Incarnation, "<", max(lapse.Revision, 1))
}
