package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"hash"
)

// hmacTagBytes is the length of the truncated HMAC, and the shortest tag of any profile.
const hmacTagBytes = 10

// counterCipher is the packetCipher of AES_CM_128_HMAC_SHA1_80 (RFC 3711).
type counterCipher struct {
	block cipher.Block
	mac   hash.Hash
	salt  [14]byte
	// These are buffers. Local variables would escape to the heap.
	counter, keystream [aes.BlockSize]byte
	digest             [sha1.Size]byte
}

func newCounterCipher(block cipher.Block, derivation keyDerivation) packetCipher {
	created := &counterCipher{block: block, mac: hmac.New(sha1.New, derivation.deriveBytes(make([]byte, sha1.Size), authenticationLabel))}
	derivation.deriveBytes(created.salt[:], saltLabel)
	return created
}

// appendXOR appends input, combined with a packet's keystream, to output. cipher.NewCTR would allocate per packet.
func (c *counterCipher) appendXOR(output, input []byte, ssrc uint32, index uint64) []byte {
	buildNonce(c.counter[:len(c.salt)], c.salt[:], ssrc, index)
	appended := output[len(output) : len(output)+len(input)]
	for offset := 0; offset < len(input); offset += aes.BlockSize {
		binary.BigEndian.PutUint16(c.counter[len(c.salt):], uint16(offset/aes.BlockSize))
		c.block.Encrypt(c.keystream[:], c.counter[:])
		subtle.XORBytes(appended[offset:], input[offset:], c.keystream[:])
	}
	return output[:len(output)+len(input)]
}

// computeTag returns the tag of packet followed by suffix. It is valid until the next call.
func (c *counterCipher) computeTag(packet []byte, suffix uint32) []byte {
	c.mac.Reset()
	c.mac.Write(packet)
	c.mac.Write(binary.BigEndian.AppendUint32(c.digest[:0], suffix))
	return c.mac.Sum(c.digest[:0])[:hmacTagBytes]
}

func getRolloverCounter(index uint64) uint32 { return uint32(index >> 16) }

func (c *counterCipher) sealRTP(header, payload []byte, ssrc uint32, index uint64) []byte {
	packet := c.appendXOR(header, payload, ssrc, index)
	return append(packet, c.computeTag(packet, getRolloverCounter(index))...)
}

func (c *counterCipher) openRTP(output, datagram []byte, headerBytes int, ssrc uint32, index uint64) ([]byte, error) {
	tagOffset := len(datagram) - hmacTagBytes
	if tagOffset < headerBytes || !hmac.Equal(datagram[tagOffset:], c.computeTag(datagram[:tagOffset], getRolloverCounter(index))) {
		return nil, ErrUnauthenticated
	}
	return c.appendXOR(output, datagram[headerBytes:tagOffset], ssrc, index), nil
}

func (c *counterCipher) sealRTCP(compound []byte, ssrc, index uint32) []byte {
	packet := c.appendXOR(compound[:rtcpClearBytes], compound[rtcpClearBytes:], ssrc, uint64(index))
	tag := c.computeTag(packet, index|srtcpEncryptionFlag)
	return append(binary.BigEndian.AppendUint32(packet, index|srtcpEncryptionFlag), tag...)
}

func (c *counterCipher) openRTCP(output, datagram []byte, ssrc uint32) (compound []byte, index uint64, err error) {
	trailerOffset := len(datagram) - srtcpIndexBytes - hmacTagBytes
	packet, trailer := datagram[:trailerOffset], datagram[trailerOffset:]
	if !hmac.Equal(trailer[srtcpIndexBytes:], c.computeTag(packet, binary.BigEndian.Uint32(trailer))) {
		return nil, 0, ErrUnauthenticated
	}
	index = readSRTCPIndex(trailer)
	return c.appendXOR(append(output, packet[:rtcpClearBytes]...), packet[rtcpClearBytes:], ssrc, index), index, nil
}
