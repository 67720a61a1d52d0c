// Package noncetest audits the AES-GCM nonces of captured SRTP and SRTCP datagrams for tests. It uses pion/srtp, and no
// code of the sender.
package noncetest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/srtp/v3"
)

// maxRolloverStep is how far a datagram's rollover counter may be above the highest so far.
const maxRolloverStep = 16

// Errors of Audit.AddDatagram.
var (
	ErrNonceReused  = errors.New("two datagrams share a nonce")
	ErrNotAuthentic = errors.New("the datagram is not authentic under any rollover counter")
)

// Audit holds the datagrams that have been sent under one key. It is not safe for concurrent use.
type Audit struct {
	context   *srtp.Context
	datagrams map[nonce][]byte
	// counters has the rollover counters that each SSRC has used.
	counters map[uint32]map[uint32]bool
}

type nonce struct {
	ssrc   uint32
	index  uint64
	isRTCP bool
}

// NewAudit returns an Audit for a master key and salt of AEAD_AES_128_GCM.
func NewAudit(key, salt []byte) (*Audit, error) {
	context, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
	return &Audit{context: context, datagrams: map[nonce][]byte{}, counters: map[uint32]map[uint32]bool{}}, err
}

// AddDatagram records an SRTP or SRTCP datagram, whether or not a receiver would accept it, and returns its plaintext.
func (a *Audit) AddDatagram(datagram []byte) (plaintext []byte, err error) {
	var used nonce
	if packetType := datagram[1]; packetType >= 192 && packetType <= 223 {
		used = nonce{binary.BigEndian.Uint32(datagram[4:]), uint64(binary.BigEndian.Uint32(datagram[len(datagram)-4:])), true}
		plaintext, err = a.context.DecryptRTCP(nil, datagram, nil)
	} else {
		used, plaintext, err = a.decryptRTP(datagram)
	}
	if err != nil {
		return nil, ErrNotAuthentic
	}
	if previous, found := a.datagrams[used]; found && !bytes.Equal(previous, datagram) {
		return nil, fmt.Errorf("%w: %+v", ErrNonceReused, used)
	}
	a.datagrams[used] = bytes.Clone(datagram)
	return plaintext, nil
}

// decryptRTP finds the rollover counter by trial.
func (a *Audit) decryptRTP(datagram []byte) (used nonce, plaintext []byte, err error) {
	ssrc, highestCounter := binary.BigEndian.Uint32(datagram[8:]), uint32(0)
	for counter := range a.counters[ssrc] {
		highestCounter = max(highestCounter, counter)
	}
	for step := range highestCounter + maxRolloverStep {
		counter := step
		if step <= highestCounter {
			counter = highestCounter - step
		}
		a.context.SetROC(ssrc, counter)
		if plaintext, err = a.context.DecryptRTP(nil, datagram, nil); err == nil {
			if a.counters[ssrc] == nil {
				a.counters[ssrc] = map[uint32]bool{}
			}
			a.counters[ssrc][counter] = true
			return nonce{ssrc: ssrc, index: uint64(counter)<<16 | uint64(binary.BigEndian.Uint16(datagram[2:]))}, plaintext, nil
		}
	}
	return used, nil, err
}

// CountRolloverCounters returns the most rollover counters that one SSRC has used.
func (a *Audit) CountRolloverCounters() (count int) {
	for _, counters := range a.counters {
		count = max(count, len(counters))
	}
	return count
}
