package transport

import (
	"errors"
	"fmt"

	"github.com/pion/srtp/v3"
)

const (
	srtpProfile = srtp.ProtectionProfileAeadAes128Gcm
	// maxStaleSSRCCount is how many unused SSRCs an srtp.Context may accumulate.
	maxStaleSSRCCount = 32
)

// Keys holds the SRTP ciphers of both directions. Only one Session may use them.
type Keys struct {
	local, remote cipher
}

// NewKeys derives AEAD_AES_128_GCM ciphers from master keys and salts.
func NewKeys(master srtp.SessionKeys) (*Keys, error) {
	keys := &Keys{
		local:  cipher{masterKey: master.LocalMasterKey, masterSalt: master.LocalMasterSalt},
		remote: cipher{masterKey: master.RemoteMasterKey, masterSalt: master.RemoteMasterSalt},
	}
	if err := errors.Join(keys.local.createContext(), keys.remote.createContext()); err != nil {
		return nil, fmt.Errorf("derive SRTP session keys: %w", err)
	}
	return keys, nil
}

// cipher is an srtp.Context whose per-SSRC state is disposable: Session sets the index before every
// operation and detects replays itself. A Context cannot delete an SSRC, so it is replaced instead.
type cipher struct {
	*srtp.Context
	masterKey, masterSalt []byte
	staleSSRCCount        int
}

func (c *cipher) createContext() error {
	context, err := srtp.CreateContext(c.masterKey, c.masterSalt, srtpProfile)
	if err == nil {
		c.Context, c.staleSSRCCount = context, 0
	}
	return err
}

// releaseSSRC records that one SSRC is no longer in use.
func (c *cipher) releaseSSRC() {
	if c.staleSSRCCount++; c.staleSSRCCount > maxStaleSSRCCount {
		_ = c.createContext() // NewKeys succeeded with the same arguments.
	}
}
