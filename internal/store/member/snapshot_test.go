package member_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store/checksum"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// exceedRetainedEntries commits so many entries that a stopped member needs a snapshot.
func (f *fixture) exceedRetainedEntries() {
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			for successCount := 0; successCount < 85 && f.ctx.Err() == nil; {
				if _, err := f.store.RenewLease(f.ctx, "node"); err == nil {
					successCount++
				}
			}
		})
	}
	writers.Wait()
}

func (f *fixture) waitUntilReplaced(m *localcluster.Member, previousID uint64) {
	f.t.Helper()
	f.waitUntil(func() bool {
		status := f.fetchStatus(m)
		return status.Ready && status.MemberID != previousID
	})
}

// corruptServedBan returns when the running member m serves a damaged ban from a database with no commit in progress.
func (f *fixture) corruptServedBan(m *localcluster.Member) {
	client := f.openClient(m)
	f.waitUntil(func() bool {
		f.corruptBan(m)
		// A defragmentation commits the database, and the write then discards the cached read buffer.
		_, err := client.Defragment(f.ctx, m.Address)
		if err == nil {
			_, err = client.Put(f.ctx, "probe", "")
		}
		response, readError := client.Get(f.ctx, banKey)
		return err == nil && readError == nil && string(response.Kvs[0].Value) != banValue
	})
}

const recordKey = "record"

// corruptServedRecord is corruptServedBan, and also damages a record that has a checksum.
func (f *fixture) corruptServedRecord(m *localcluster.Member) {
	f.writeRecord(m)
	f.writeBan(m)
	f.corruptServedBan(m)
}

// writeRecord returns once m has applied a record with a checksum, which corruptBan damages too.
func (f *fixture) writeRecord(m *localcluster.Member) (record string) {
	record = string(checksum.EncodeField([]byte(recordKey), []byte(banValue))) + banValue
	_, err := f.openClient(m).Put(f.ctx, recordKey, record)
	require.NoError(f.t, err)
	return record
}

func hasReplacedData(m *localcluster.Member) bool {
	_, err := os.Stat(filepath.Join(m.DataDirectory, "rsfu-replaced"))
	return err == nil
}

func TestDamagedLeaderDoesNotOutvoteIntactMemberThroughSnapshot(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	damaged, intact, lagging := f.listByRole()
	lagging.Kill()
	f.exceedRetainedEntries()
	damagedID, intactID := f.fetchStatus(damaged).MemberID, f.fetchStatus(intact).MemberID
	f.corruptServedRecord(damaged)
	f.moveLeadership(intact, damaged)

	f.startMembers(lagging)
	f.requireBan(lagging)
	f.waitUntilReplaced(damaged, damagedID)
	f.requireRecovery(f.Members...)
	for _, m := range f.Members {
		f.requireBan(m)
	}
	require.Equal(t, intactID, f.fetchStatus(intact).MemberID)
}

func TestReplacedDatabaseIsRetainedUntilThirdMemberConfirmsSnapshot(t *testing.T) {
	// The leader must not change while the test runs.
	f := newFixture(t, "--election-timeout", "5s")
	first, second, lagging := f.listByRole()
	lagging.Kill()
	f.exceedRetainedEntries()
	leader, follower := first, second
	if f.fetchStatus(second).IsLeader() {
		leader, follower = second, first
	}
	// The ban has no checksum, so nothing tells which of the two differing databases is intact.
	followerID := f.fetchStatus(follower).MemberID
	f.writeBan(leader)
	f.corruptServedBan(leader)
	f.launchUntilLogged(lagging, "no majority of independent databases agrees")
	require.True(t, hasReplacedData(lagging))
	f.waitUntil(func() bool { return !f.fetchStatus(lagging).Ready })

	f.writeBan(leader)
	f.requireRecovery(f.Members...)
	f.waitUntil(func() bool { return !hasReplacedData(lagging) })
	require.Equal(t, followerID, f.fetchStatus(follower).MemberID)
}

func TestMemberWithDivergedRevisionReplacesItsDatabase(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"stopped": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "--history-retention", "1h")
			leader, diverged, _ := f.listByRole()
			divergedID, client := f.fetchStatus(diverged).MemberID, f.openClient(leader)
			f.writeBan(diverged)
			f.corruptServedBan(diverged)
			if isStopped {
				require.NoError(t, diverged.Terminate(f.ctx))
			}
			for range 3 {
				response, err := client.Txn(f.ctx).If(clientv3.Compare(clientv3.Value(banKey), "=", banValue)).Then(clientv3.OpPut("counter", "")).Commit()
				require.NoError(t, err)
				_, err = client.Compact(f.ctx, response.Header.Revision)
				require.NoError(t, err)
			}
			if isStopped {
				f.startMembers(diverged)
				f.requireBan(diverged)
			}
			f.waitUntilReplaced(diverged, divergedID)
			f.requireBan(diverged)
		})
	}
}

func TestMajorityCommitsAlthoughOneOfItsMembersNeedsSnapshot(t *testing.T) {
	t.Parallel()
	for name, isDamaged := range map[string]bool{"intact sender": false, "damaged sender": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "--history-retention", "1h")
			sender, erased, lagging := f.listByRole()
			lagging.Kill()
			f.exceedRetainedEntries()
			f.commitBatch()
			if isDamaged {
				f.corruptServedRecord(sender)
			}
			require.NoError(t, erased.Wipe())
			require.NoError(t, erased.Launch())
			require.NoError(t, lagging.Launch())
			if isDamaged {
				// Every database now descends from the damaged one, so only a new write repairs the keys.
				client := f.openClient(sender)
				f.waitUntil(func() bool { return f.fetchStatus(erased).MemberID != 0 })
				f.waitUntil(func() bool {
					_, err := client.Txn(f.ctx).Then(clientv3.OpDelete(recordKey), clientv3.OpDelete(banKey)).Commit()
					return err == nil
				})
			}
			f.requireRecovery(f.Members...)
		})
	}
}

func TestDamagedSnapshotDoesNotReplaceTheLastIntactRecord(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	first, second, lagging := f.listByRole()
	record := f.writeRecord(lagging)
	f.writeBan(lagging)
	lagging.Kill()
	f.exceedRetainedEntries()
	// This is the state after the second member has copied the first one's damage.
	f.corruptServedBan(first)
	f.corruptServedBan(second)
	_, err := f.openClient(first).Delete(f.ctx, banKey)
	require.NoError(t, err)

	f.startMembers(lagging)
	for _, m := range []*localcluster.Member{lagging, first, second} {
		client := f.openClient(m)
		f.waitUntil(func() bool {
			response, err := client.Get(f.ctx, recordKey)
			return err == nil && string(response.Kvs[0].Value) == record
		})
	}
	f.requireRecovery(f.Members...)
}

func (f *fixture) moveLeadership(source, target *localcluster.Member) {
	for client := f.openClient(source); !f.fetchStatus(target).IsLeader(); {
		// After a failure the loop repeats the transfer.
		_, _ = client.MoveLeader(f.ctx, f.fetchStatus(target).MemberID)
		require.NoError(f.t, f.ctx.Err())
	}
}

func TestDamagedLeaderWithholdsItsSnapshotUntilAbsentMemberReturns(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	intact, damaged, lagging := f.listByRole()
	damagedID := f.fetchStatus(damaged).MemberID
	lagging.Pause()
	// A new leader sends no entries into the socket of a member that has not answered it.
	f.moveLeadership(intact, damaged)
	f.exceedRetainedEntries()
	f.corruptServedRecord(damaged)
	// The damaged member skips this write.
	response, err := f.openClient(intact).Txn(f.ctx).If(clientv3.Compare(clientv3.Value(banKey), "=", banValue)).Then(clientv3.OpPut("confirmed", "")).Commit()
	require.NoError(t, err)
	require.True(t, response.Succeeded)
	intact.Kill()

	lagging.Resume()
	f.waitUntil(func() bool { return f.fetchStatus(damaged).WithholdsSnapshot || hasReplacedData(lagging) })
	require.False(t, hasReplacedData(lagging))
	f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(damaged).Reason, "withholds") })
	require.NoError(t, intact.Launch())
	f.waitUntilReplaced(damaged, damagedID)
	f.requireRecovery(f.Members...)
	for _, m := range f.Members {
		read, err := f.openClient(m).Get(f.ctx, "confirmed")
		require.NoError(t, err)
		require.Len(t, read.Kvs, 1)
	}
}

func TestObsoleteSnapshotIsRefusedBeforeItsTransfer(t *testing.T) {
	f := newFixture(t)
	leader, follower, _ := f.listByRole()
	f.requireRecovery(follower)
	sender := f.fetchStatus(leader)
	message, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &sender.MemberID, To: new(f.fetchStatus(follower).MemberID), Term: &sender.Term,
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(2)), Term: &sender.Term}},
	})
	require.NoError(t, err)
	// The database exceeds the socket buffers.
	database := bytes.NewReader(make([]byte, 64<<20))
	body := io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint64(nil, uint64(len(message)))), bytes.NewReader(message), database)
	request := f.newRaftRequest(follower, rafthttp.RaftSnapshotPrefix, body)
	request.Header.Set("X-PeerURLs", "http://"+leader.PeerAddress)
	connection, err := net.Dial("tcp", follower.PeerAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.Error(t, request.Write(connection))
	require.Greater(t, database.Len(), 32<<20)
	require.Contains(t, f.fetchMetrics(follower), fmt.Sprintf(`etcd_network_snapshot_receive_failures{From="%x"}`, sender.MemberID))
	require.False(t, hasReplacedData(follower))
	f.requireRecovery(f.Members...)
}

func TestDivergedMemberStillYieldsAfterItsDamagedRecordIsDeleted(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	intact, diverged, absent := f.listByRole()
	absent.Kill()
	f.corruptServedRecord(diverged)
	client := f.openClient(intact)
	_, err := client.Txn(f.ctx).If(clientv3.Compare(clientv3.Value(banKey), "=", banValue)).Then(clientv3.OpPut("confirmed", "")).Commit()
	require.NoError(t, err)
	f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(diverged).Reason, "store databases differ") })
	_, err = client.Delete(f.ctx, recordKey)
	require.NoError(t, err)
	_, err = f.openClient(diverged).Get(f.ctx, recordKey)
	require.NoError(t, err)
	require.Contains(t, f.fetchText(diverged, "/rsfu/snapshot-check"), "has 0 damaged records, and is_repaired is true")
}

// damageRunningMember inverts a bit as invertBit does, and returns when the running member m reads that change from its file.
func (f *fixture) damageRunningMember(m *localcluster.Member, pattern string, distance int) {
	// A defragmentation leaves one copy of each record, and no commit in progress.
	_, err := f.openClient(m).Defragment(f.ctx, m.Address)
	require.NoError(f.t, err)
	f.invertBit(m, pattern, distance)
}

func TestDamagedCompactionRevisionDoesNotWithholdTheSnapshot(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	sender, erased, lagging := f.listByRole()
	lagging.Kill()
	f.exceedRetainedEntries()
	_, err := f.openClient(sender).Compact(f.ctx, 2, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	require.NoError(t, erased.Wipe())
	const key = "scheduledCompactRev"
	f.damageRunningMember(sender, key, len(key)+4)
	// No compaction can overwrite the value, because each commit needs the snapshot.
	require.NoError(t, erased.Launch())
	require.NoError(t, lagging.Launch())
	f.requireRecovery(f.Members...)
}

func TestDamagedRevisionKeyOfTheLeaderDoesNotStopTheSnapshotReceiver(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	damaged, intact, lagging := f.listByRole()
	lagging.Kill()
	f.exceedRetainedEntries()
	damagedID, client := f.fetchStatus(damaged).MemberID, f.openClient(damaged)
	overwritten, err := client.Put(f.ctx, banKey, "")
	require.NoError(t, err)
	f.writeBan(damaged)
	f.moveLeadership(intact, damaged)
	f.damageRunningMember(damaged, string(binary.BigEndian.AppendUint64(nil, uint64(overwritten.Header.Revision)))+"_", 8)

	f.startMembers(lagging)
	f.requireBan(lagging)
	f.waitUntilReplaced(damaged, damagedID)
	f.requireRecovery(f.Members...)
}

func TestLeaderWithADamagedDeletionDoesNotSpreadItBySnapshot(t *testing.T) {
	const deletedKey = "deleted-key"
	f := newFixture(t, "--history-retention", "1h")
	damaged, intact, lagging := f.listByRole()
	lagging.Kill()
	f.exceedRetainedEntries()
	damagedID, client := f.fetchStatus(damaged).MemberID, f.openClient(damaged)
	_, err := client.Put(f.ctx, deletedKey, "")
	require.NoError(t, err)
	_, err = client.Delete(f.ctx, deletedKey)
	require.NoError(t, err)
	// A defragmentation commits the database, and the write then discards the cached read buffer.
	_, err = client.Defragment(f.ctx, damaged.Address)
	require.NoError(t, err)
	f.invertBit(damaged, "t\x0a\x0b"+deletedKey, 3)
	_, err = client.Put(f.ctx, "probe", "")
	require.NoError(t, err)
	f.moveLeadership(intact, damaged)

	f.startMembers(lagging)
	response, err := f.openClient(lagging).Get(f.ctx, deletedKey)
	require.NoError(t, err)
	require.Empty(t, response.Kvs)
	f.waitUntilReplaced(damaged, damagedID)
	f.requireRecovery(f.Members...)
}
