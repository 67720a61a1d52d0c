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
	srtpProfile = srtp.ProtectionProfileAeadAes128Gcm
	nonceBytes  = 12

	// The key derivation labels of RFC 3711, section 4.3. A salt's label follows its key's by saltLabelOffset.
	rtpKeyLabel     = 0
	rtcpKeyLabel    = 3
	saltLabelOffset = 2
	// labelByteIndex is where the label enters the master salt.
	labelByteIndex = 7
)

// Keys holds the SRTP and SRTCP ciphers of both directions. Only one Session may use them.
type Keys struct {
	localRTP, remoteRTP, localRTCP, remoteRTCP packetCipher
}

// NewKeys derives AEAD_AES_128_GCM ciphers from master keys and salts.
func NewKeys(master srtp.SessionKeys) (*Keys, error) {
	keys := &Keys{}
	err := errors.Join(
		keys.localRTP.deriveKey(master.LocalMasterKey, master.LocalMasterSalt, rtpKeyLabel),
		keys.localRTCP.deriveKey(master.LocalMasterKey, master.LocalMasterSalt, rtcpKeyLabel),
		keys.remoteRTP.deriveKey(master.RemoteMasterKey, master.RemoteMasterSalt, rtpKeyLabel),
		keys.remoteRTCP.deriveKey(master.RemoteMasterKey, master.RemoteMasterSalt, rtcpKeyLabel))
	if err != nil {
		return nil, fmt.Errorf("derive SRTP session keys: %w", err)
	}
	return keys, nil
}

// packetCipher is AES-GCM with the nonces of RFC 7714. Unlike an srtp.Context it keeps no state per
// SSRC, because a Session knows every packet's index; see journal/forwarding-cost.md.
type packetCipher struct {
	cipher.AEAD
	salt, nonce [nonceBytes]byte
}

func (c *packetCipher) deriveKey(masterKey, masterSalt []byte, keyLabel byte) error {
	masterBlock, err := aes.NewCipher(masterKey)
	if err != nil {
		return err
	}
	deriveBytes := func(output []byte, label byte) []byte {
		var counter [aes.BlockSize]byte
		copy(counter[:], masterSalt)
		counter[labelByteIndex] ^= label
		cipher.NewCTR(masterBlock, counter[:]).XORKeyStream(output, output)
		return output
	}
	deriveBytes(c.salt[:], keyLabel+saltLabelOffset)
	block, err := aes.NewCipher(deriveBytes(make([]byte, len(masterKey)), keyLabel))
	if err == nil {
		c.AEAD, err = cipher.NewGCM(block)
	}
	return err
}

// buildNonce returns the nonce of an SRTP or SRTCP packet, which is valid until the next call.
func (c *packetCipher) buildNonce(ssrc uint32, index uint64) []byte {
	// Two zero bytes, the SSRC and the 48-bit index.
	binary.BigEndian.PutUint32(c.nonce[:], ssrc>>16)
	binary.BigEndian.PutUint64(c.nonce[4:], uint64(ssrc)<<48|index)
	subtle.XORBytes(c.nonce[:], c.nonce[:], c.salt[:])
	return c.nonce[:]
}
