package parity

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeGroup returns random datagrams with the sequence numbers 65,530 plus positions, and their parity.
func encodeGroup(random *rand.Rand, positions ...int) (datagrams, parities [][]byte) {
	encoder := NewEncoder()
	defer encoder.Release()
	for _, position := range positions {
		datagram := make([]byte, 28+random.IntN(maxDatagramBytes-headerBytes-27))
		for i := range datagram {
			datagram[i] = byte(random.Uint32())
		}
		binary.BigEndian.PutUint16(datagram[sequenceOffset:], uint16(65_530+position))
		encoder.AddDatagram(datagram)
		datagrams = append(datagrams, datagram)
	}
	encoder.FinishGroup(func(parity []byte) { parities = append(parities, bytes.Clone(parity)) })
	return datagrams, parities
}

// recoverLost passes on the datagrams and then the parities, except those whose index in that order is in lostMask.
func recoverLost(datagrams, parities [][]byte, lostMask uint64) (lost, recovered [][]byte) {
	decoder := NewDecoder()
	defer decoder.Release()
	for i, datagram := range datagrams {
		if lostMask>>i&1 == 1 {
			lost = append(lost, datagram)
		} else {
			decoder.AddDatagram(datagram)
		}
	}
	for i, parity := range parities {
		if lostMask>>(len(datagrams)+i)&1 == 0 {
			for _, datagram := range decoder.RecoverDatagrams(parity) {
				decoder.AddDatagram(datagram)
				recovered = append(recovered, datagram)
			}
		}
	}
	return lost, recovered
}

func TestAnyTwoLossesAreRecovered(t *testing.T) {
	fullGroup := make([]int, groupSize)
	for position := range fullGroup {
		fullGroup[position] = position
	}
	for _, positions := range [][]int{{0, 1}, {0, 2, 3, 9, 31}, fullGroup} {
		datagrams, parities := encodeGroup(rand.New(rand.NewPCG(1, 2)), positions...)
		require.Len(t, parities, rowCount)
		require.True(t, IsParity(parities[0]) && IsParity(parities[1]))
		for first := range len(datagrams) + rowCount {
			for second := range first + 1 {
				lost, recovered := recoverLost(datagrams, parities, 1<<first|1<<second)
				require.Equal(t, lost, recovered, "positions %v, losses %d and %d", positions, first, second)
			}
		}
	}
}

func TestThreeLossesRecoverNothing(t *testing.T) {
	datagrams, parities := encodeGroup(rand.New(rand.NewPCG(1, 2)), 0, 1, 2, 3)
	for _, lostMask := range []uint64{0b000111, 0b010011, 0b100011} {
		_, recovered := recoverLost(datagrams, parities, lostMask)
		require.Empty(t, recovered)
	}
}

func TestSingleDatagramHasOneParity(t *testing.T) {
	// The second datagram is beyond the first one's group, and replaces it.
	datagrams, parities := encodeGroup(rand.New(rand.NewPCG(1, 2)), 0, groupSize)
	require.Len(t, parities, 1)
	_, recovered := recoverLost(datagrams[1:], parities, 1)
	require.Equal(t, datagrams[1:], recovered)
}

func TestDatagramWithoutSpaceForAHeaderGetsNoParity(t *testing.T) {
	encoder := NewEncoder()
	encoder.AddDatagram(make([]byte, maxDatagramBytes-headerBytes+1))
	encoder.FinishGroup(func([]byte) { t.Error("expected no parity") })
}

func TestRepeatedParityIsExaminedOnlyAFewTimes(t *testing.T) {
	datagrams, parities := encodeGroup(rand.New(rand.NewPCG(1, 2)), 0, 1)
	decoder, recoveredCount := NewDecoder(), 0
	decoder.AddDatagram(datagrams[0])
	for range 100 {
		recoveredCount += len(decoder.RecoverDatagrams(parities[0]))
	}
	require.Equal(t, 2*rowCount, recoveredCount)
}

func FuzzDecoder(f *testing.F) {
	datagrams, parities := encodeGroup(rand.New(rand.NewPCG(1, 2)), 0, 1, 2)
	f.Add(parities[0], parities[1])
	f.Add(parities[0][:headerBytes+1], parities[1][:100])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		decoder := NewDecoder()
		defer decoder.Release()
		decoder.AddDatagram(datagrams[0])
		for _, parity := range [][]byte{first, second} {
			if IsParity(parity) {
				require.LessOrEqual(t, len(decoder.RecoverDatagrams(parity)), rowCount)
			}
		}
	})
}
