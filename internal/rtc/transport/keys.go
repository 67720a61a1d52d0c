package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/srtp/v3"
)

const (
	// The key derivation labels of RFC 3711, section 4.3. Those of SRTCP are higher by rtcpLabelOffset.
	encryptionLabel     = 0
	authenticationLabel = 1
	saltLabel           = 2
	rtcpLabelOffset     = 3
	// labelByteIndex is where the label enters the master salt.
	labelByteIndex = 7
)

// Keys holds the SRTP and SRTCP ciphers of both directions. Only one Session may use them.
type Keys struct {
	localRTP, remoteRTP, localRTCP, remoteRTCP packetCipher
	usesGCM                                    bool
	// exported has the profile, and the master keys and salts.
	exported string
}

// packetCipher protects one direction of SRTP or of SRTCP. Unlike an srtp.Context it keeps no state per SSRC,
// because a Session knows every packet's index; see journal/decisions/forwarding-cost.md. Each method writes its result
// into the spare capacity of its first argument. A datagram must have passed Classify.
type packetCipher interface {
	sealRTP(header, payload []byte, ssrc uint32, index uint64) (datagram []byte)
	openRTP(output, datagram []byte, headerBytes int, ssrc uint32, index uint64) (payload []byte, err error)
	sealRTCP(compound []byte, ssrc, index uint32) (datagram []byte)
	openRTCP(output, datagram []byte, ssrc uint32) (compound []byte, index uint64, err error)
}

// NewKeys derives the ciphers of profile from master keys and salts.
func NewKeys(profile srtp.ProtectionProfile, master srtp.SessionKeys) (*Keys, error) {
	keys := Keys{usesGCM: profile != srtp.ProtectionProfileAes128CmHmacSha1_80, exported: encodeMasterKeys(profile, master)}
	var errs [4]error
	keys.localRTP, errs[0] = deriveCipher(profile, master.LocalMasterKey, master.LocalMasterSalt, 0)
	keys.localRTCP, errs[1] = deriveCipher(profile, master.LocalMasterKey, master.LocalMasterSalt, rtcpLabelOffset)
	keys.remoteRTP, errs[2] = deriveCipher(profile, master.RemoteMasterKey, master.RemoteMasterSalt, 0)
	keys.remoteRTCP, errs[3] = deriveCipher(profile, master.RemoteMasterKey, master.RemoteMasterSalt, rtcpLabelOffset)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("derive SRTP session keys: %w", err)
	}
	return &keys, nil
}

func deriveCipher(profile srtp.ProtectionProfile, masterKey, masterSalt []byte, labelOffset byte) (packetCipher, error) {
	masterBlock, err := aes.NewCipher(masterKey)
	if err != nil {
		return nil, err
	}
	derivation := keyDerivation{masterBlock: masterBlock, masterSalt: masterSalt, labelOffset: labelOffset}
	block, err := aes.NewCipher(derivation.deriveBytes(make([]byte, len(masterKey)), encryptionLabel))
	if err != nil {
		return nil, err
	}
	if profile == srtp.ProtectionProfileAes128CmHmacSha1_80 {
		return newCounterCipher(block, derivation), nil
	}
	return newGCMCipher(block, derivation)
}

type keyDerivation struct {
	masterBlock cipher.Block
	masterSalt  []byte
	labelOffset byte
}

// deriveBytes fills and returns output, which must be zeroed.
func (d keyDerivation) deriveBytes(output []byte, label byte) []byte {
	var counter [aes.BlockSize]byte
	copy(counter[:], d.masterSalt)
	counter[labelByteIndex] ^= label + d.labelOffset
	cipher.NewCTR(d.masterBlock, counter[:]).XORKeyStream(output, output)
	return output
}

// buildNonce fills and returns nonce: leading zeros, the SSRC and the 48-bit index, combined with salt.
func buildNonce(nonce, salt []byte, ssrc uint32, index uint64) []byte {
	binary.BigEndian.PutUint16(nonce, 0)
	binary.BigEndian.PutUint32(nonce[len(nonce)-12:], ssrc>>16)
	binary.BigEndian.PutUint64(nonce[len(nonce)-8:], uint64(ssrc)<<48|index)
	subtle.XORBytes(nonce, nonce, salt)
	return nonce
}

func readSRTCPIndex(trailer []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(trailer) &^ srtcpEncryptionFlag)
}
