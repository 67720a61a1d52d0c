package etcdstore

import (
	"fmt"
	"hash/crc32"
	"net/url"
)

// The key layout, which docs/store.md describes for operators.
const (
	identityKey   = "rsfu/identity"
	generationKey = "rsfu/generation"
	// lossKey has the Generation that is known to replace a lost one.
	lossKey       = "rsfu/loss"
	lossReportKey = "rsfu/loss-report"
	sweepKey      = "rsfu/expiry-sweep"
	// recordPrefix is the only watched range.
	recordPrefix        = "rsfu/records/"
	ownerPrefix         = recordPrefix + "owners/"
	nodePrefix          = recordPrefix + "nodes/"
	leasePrefix         = "rsfu/leases/"
	renewalPrefix       = "rsfu/renewals/"
	logPrefix           = "rsfu/logs/"
	versionPrefix       = "rsfu/versions/"
	expiryPrefix        = "rsfu/expiries/"
	reportPrefix        = "rsfu/reports/"
	segmentPrefix       = "rsfu/messages/"
	segmentExpiryPrefix = "rsfu/message-expiries/"
	recordingPrefix     = "rsfu/pending-recordings/"
	receiptPrefix       = "rsfu/receipts/"
	deletionPrefix      = "rsfu/deletions/"
)

// formatRenewalCounterKey returns one of 65,536 keys. None is ever deleted, so only a rollback lowers its version.
func formatRenewalCounterKey(incarnation string) string {
	return fmt.Sprintf("%s%04x", renewalPrefix, crc32.ChecksumIEEE([]byte(incarnation))&0xffff)
}

// roomKeys holds the keys of one room.
type roomKeys struct {
	owner string
	// version has no data, and is deleted with owner. Each claim and each commit with ChangesVersion writes it.
	version string
	// logPrefix covers snapshot and batchPrefix.
	logPrefix   string
	snapshot    string
	batchPrefix string
	// segmentPrefix is outside logPrefix.
	segmentPrefix    string
	pendingRecording string
}

// newRoomKeys escapes room wherever it is part of a prefix, so that no room's range contains a key
// of another. The other keys are only ever matched exactly.
func newRoomKeys(room string) roomKeys {
	prefix := logPrefix + url.PathEscape(room) + "/"
	return roomKeys{
		owner:            ownerPrefix + room,
		version:          versionPrefix + room,
		logPrefix:        prefix,
		snapshot:         prefix + "snapshot",
		batchPrefix:      prefix + "batches/",
		segmentPrefix:    segmentPrefix + url.PathEscape(room) + "/",
		pendingRecording: recordingPrefix + room,
	}
}

// formatBatchKey returns keys that sort in the order of index.
func (k roomKeys) formatBatchKey(index uint64) string {
	return fmt.Sprintf("%s%016x", k.batchPrefix, index)
}

// formatSegmentKey returns keys that sort in the order of lastSequence.
func (k roomKeys) formatSegmentKey(lastSequence uint64) string {
	return fmt.Sprintf("%s%016x", k.segmentPrefix, lastSequence)
}
