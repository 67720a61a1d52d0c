package transport

import (
	"crypto/cipher"
	"encoding/binary"
)

// gcmCipher is the packetCipher of AEAD_AES_128_GCM (RFC 7714).
type gcmCipher struct {
	aead        cipher.AEAD
	salt, nonce [12]byte
	// associatedData is a buffer for SRTCP. A local variable would escape to the heap.
	associatedData [rtcpClearBytes + srtcpIndexBytes]byte
}

func newGCMCipher(block cipher.Block, derivation keyDerivation) (packetCipher, error) {
	aead, err := cipher.NewGCM(block)
	created := &gcmCipher{aead: aead}
	derivation.deriveBytes(created.salt[:], saltLabel)
	return created, err
}

func (c *gcmCipher) sealRTP(header, payload []byte, ssrc uint32, index uint64) []byte {
	sealed := c.aead.Seal(header[len(header):], buildNonce(c.nonce[:], c.salt[:], ssrc, index), payload, header)
	return header[:len(header)+len(sealed)]
}

func (c *gcmCipher) openRTP(output, datagram []byte, headerBytes int, ssrc uint32, index uint64) ([]byte, error) {
	return c.aead.Open(output, buildNonce(c.nonce[:], c.salt[:], ssrc, index), datagram[headerBytes:], datagram[:headerBytes])
}

func (c *gcmCipher) sealRTCP(compound []byte, ssrc, index uint32) []byte {
	header := compound[:rtcpClearBytes]
	associatedData := binary.BigEndian.AppendUint32(append(c.associatedData[:0], header...), index|srtcpEncryptionFlag)
	sealed := c.aead.Seal(header, buildNonce(c.nonce[:], c.salt[:], ssrc, uint64(index)), compound[rtcpClearBytes:], associatedData)
	return append(sealed, associatedData[rtcpClearBytes:]...)
}

func (c *gcmCipher) openRTCP(output, datagram []byte, ssrc uint32) (compound []byte, index uint64, err error) {
	header, trailer := datagram[:rtcpClearBytes], datagram[len(datagram)-srtcpIndexBytes:]
	index = readSRTCPIndex(trailer)
	compound, err = c.aead.Open(append(output, header...), buildNonce(c.nonce[:], c.salt[:], ssrc, index),
		datagram[len(header):len(datagram)-len(trailer)], append(append(c.associatedData[:0], header...), trailer...))
	return compound, index, err
}
