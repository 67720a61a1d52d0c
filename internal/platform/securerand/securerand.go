// Package securerand supplies the pure packages with unpredictable randomness.
package securerand

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// New returns a cryptographically strong generator for use by one goroutine.
func New() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	return rand.New(rand.NewChaCha8(seed))
}
