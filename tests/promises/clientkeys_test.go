//go:build clientkeys

package promises_test

import (
	"slices"

	"github.com/pion/srtp/v3"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// transport.ObserveKeys exists only in the overlay with which the script check builds this test.
func init() {
	observeClientKeys = func(c *capture) {
		transport.ObserveKeys = func(keys srtp.SessionKeys) {
			c.addKey(masterKey(slices.Concat(keys.LocalMasterKey, keys.LocalMasterSalt)))
			c.addKey(masterKey(slices.Concat(keys.RemoteMasterKey, keys.RemoteMasterSalt)))
		}
	}
}
