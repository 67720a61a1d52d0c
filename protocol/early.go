package protocol

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// An early hello is an encrypted copy of a resume Hello in the upgrade request, which saves a round trip. See
// "Early hello" in docs/protocol.md.
const (
	// EarlySubprotocol is Subprotocol on a connection whose early hello the node has accepted.
	EarlySubprotocol = Subprotocol + ".early"
	// MaxEarlyHelloBytes keeps the request below the header limits of common proxies.
	MaxEarlyHelloBytes = 3072
	// MaxEarlyConnections may carry one early hello, and then get the same replies.
	MaxEarlyConnections = 2

	earlyHelloPrefix = "hello."
	// maxEarlyTextBytes limits an early hello after decompression.
	maxEarlyTextBytes = 32 << 10
	earlyKeyBytes     = 32
	// The labels are the additional data that separates the two directions.
	earlyHelloLabel = "hello"
	earlyReplyLabel = "reply"
)

// EarlyKeyID names an EarlyKey, and reveals nothing about it.
type EarlyKeyID [16]byte

// EarlyKey protects the early hellos of one session to one node incarnation, and their replies. It cannot be
// derived from the hash of the secret that the store has. It is safe for concurrent use.
type EarlyKey struct {
	ID     EarlyKeyID
	secret string
	key    [earlyKeyBytes]byte
}

// EarlyHello is the parsed form of the subprotocol name that carries an early hello.
type EarlyHello struct {
	KeyID      EarlyKeyID
	ciphertext []byte
}

// DeriveEarlyKey takes Hello.Secret and the Node.Incarnation of a Welcome.
func DeriveEarlyKey(secret, incarnation string) EarlyKey {
	k := EarlyKey{secret: secret}
	// Only an excessive length fails.
	material, _ := hkdf.Key(sha256.New, []byte(secret), nil, "rsfu early hello "+incarnation, len(k.ID)+len(k.key))
	copy(k.key[:], material[copy(k.ID[:], material):])
	return k
}

// FindEarlyHello returns the early hello among the subprotocols of a Sec-WebSocket-Protocol header.
func FindEarlyHello(header string) (_ EarlyHello, found bool) {
	for name := range strings.SplitSeq(header, ",") {
		encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(name), earlyHelloPrefix)
		if !hasPrefix || len(earlyHelloPrefix)+len(encoded) > MaxEarlyHelloBytes {
			continue
		}
		var hello EarlyHello
		data, err := base64.RawURLEncoding.DecodeString(encoded)
		hello.ciphertext = data[copy(hello.KeyID[:], data):]
		return hello, err == nil
	}
	return EarlyHello{}, false
}

// SealHello returns the subprotocol name that carries hello without its secret, or an error if it is too large.
func (k *EarlyKey) SealHello(hello Hello) (subprotocol string, _ error) {
	hello.Secret = strings.Repeat("0", MinSecretBytes)
	text, err := json.Marshal(ClientMessage{Hello: &hello}, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return "", err
	}
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.DefaultCompression) // Only an invalid level fails.
	_, _ = compressor.Write(text)                                           // Close repeats an error.
	if err := compressor.Close(); err != nil {
		return "", err
	}
	data := k.newCipher().Seal(bytes.Clone(k.ID[:]), nil, compressed.Bytes(), []byte(earlyHelloLabel))
	subprotocol = earlyHelloPrefix + base64.RawURLEncoding.EncodeToString(data)
	if len(text) > maxEarlyTextBytes || len(subprotocol) > MaxEarlyHelloBytes {
		return "", fmt.Errorf("early hello has %d bytes, and %d as JSON; expected at most %d and %d",
			len(subprotocol), len(text), MaxEarlyHelloBytes, maxEarlyTextBytes)
	}
	return subprotocol, nil
}

// OpenHello returns the valid resume Hello in early, with the secret of k.
func (k *EarlyKey) OpenHello(early EarlyHello) (Hello, error) {
	compressed, err := k.newCipher().Open(nil, nil, early.ciphertext, []byte(earlyHelloLabel))
	if err != nil {
		return Hello{}, err
	}
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxEarlyTextBytes))
	if err != nil {
		return Hello{}, err
	}
	message, err := ParseClientMessage(text)
	if err != nil {
		return Hello{}, err
	}
	if message.Hello == nil || message.Hello.Resume == nil {
		return Hello{}, errors.New("early hello has no resume")
	}
	message.Hello.Secret = k.secret
	return *message.Hello, nil
}

// SealReply encrypts the JSON of a ServerMessage into the payload of a binary frame.
func (k *EarlyKey) SealReply(text []byte) []byte {
	return k.newCipher().Seal(nil, nil, text, []byte(earlyReplyLabel))
}

// OpenReply reverses SealReply.
func (k *EarlyKey) OpenReply(payload []byte) (text []byte, _ error) {
	return k.newCipher().Open(nil, nil, payload, []byte(earlyReplyLabel))
}

// newCipher returns AES-256-GCM that prefixes each ciphertext with a random nonce.
func (k *EarlyKey) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(k.key[:]) // Only an invalid key size fails.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
