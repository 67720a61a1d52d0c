package messages

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
)

// maxSpanSenders bounds the state, which would otherwise grow with every identity that has sent a message.
const maxSpanSenders = 16

// senderUsages estimates the bytes that each sender has in a span, as a Misra-Gries summary. An estimate is never too
// high, and too low by at most the span's bytes divided by maxSpanSenders+1.
type senderUsages []senderUsage

type senderUsage struct {
	identityHash uint64
	byteCount    int
}

func hashIdentity(identity string) uint64 {
	sum := sha256.Sum256([]byte(identity))
	return binary.BigEndian.Uint64(sum[:])
}

func (u senderUsages) findIndex(identityHash uint64) int {
	return slices.IndexFunc(u, func(usage senderUsage) bool { return usage.identityHash == identityHash })
}

func (u senderUsages) getByteCount(identityHash uint64) int {
	if index := u.findIndex(identityHash); index >= 0 {
		return u[index].byteCount
	}
	return 0
}

// add returns a copy of u that includes byteCount more bytes of the sender.
func (u senderUsages) add(identityHash uint64, byteCount int) senderUsages {
	if index := u.findIndex(identityHash); index >= 0 {
		u = slices.Clone(u)
		u[index].byteCount += byteCount
		return u
	}
	u = append(slices.Clip(u), senderUsage{identityHash: identityHash, byteCount: byteCount})
	if len(u) <= maxSpanSenders {
		return u
	}
	minByteCount := slices.MinFunc(u, func(x, y senderUsage) int { return x.byteCount - y.byteCount }).byteCount
	var remaining senderUsages
	for _, usage := range u {
		if usage.byteCount -= minByteCount; usage.byteCount > 0 {
			remaining = append(remaining, usage)
		}
	}
	return remaining
}

func (u senderUsages) encode() (stored []*roompb.SenderUsage) {
	for _, usage := range u {
		stored = append(stored, &roompb.SenderUsage{IdentityHash: usage.identityHash, ByteCount: uint32(usage.byteCount)})
	}
	return stored
}

func decodeSenderUsages(stored []*roompb.SenderUsage) (usages senderUsages) {
	for _, usage := range stored {
		usages = append(usages, senderUsage{identityHash: usage.IdentityHash, byteCount: int(usage.ByteCount)})
	}
	return usages
}
