package room

import (
	"fmt"

	"github.com/wovenleaf/rsfu/protocol"
)

// Every batch and snapshot has a format version. Room data has no version 2, which changed only the store's records.
const (
	// baseFormat has only the records that the previous release knows, and fields whose loss is harmless.
	baseFormat = 1
	// finalizedFormat is written once the upgrade is finalized. The previous release refuses it, so a node of that
	// release that the finalization has missed cannot erase the new fields.
	finalizedFormat = 3
)

// ErrNotFinalized rejects a command whose result needs format 3.
var ErrNotFinalized = protocol.Errorf(protocol.CodeNotFinalized, "the cluster's upgrade is not finalized; its operator must run `rsfu upgrade finalize`")

var errClaimsNotFinalized = protocol.Errorf(protocol.CodeNotFinalized, "claims attributes, participant_kind and record need `rsfu upgrade finalize`")

// MarkFinalized lets the batch, and every later one of the room, store format 3.
func (b *BatchBuilder) MarkFinalized() {
	b.Batch.IsFinalized, b.State.IsFinalized = true, true
}

// CheckFinalized returns the rejection of a command whose result needs format 3, or nil if s can store that.
func (s State) CheckFinalized() *protocol.Error {
	if !s.IsFinalized {
		return ErrNotFinalized
	}
	return nil
}

func selectFormat(isFinalized bool) uint32 {
	if isFinalized {
		return finalizedFormat
	}
	return baseFormat
}

func checkFormat(version uint32) error {
	if version != baseFormat && version != finalizedFormat {
		return fmt.Errorf("format version is %d, but this release reads versions %d and %d", version, baseFormat, finalizedFormat)
	}
	return nil
}
