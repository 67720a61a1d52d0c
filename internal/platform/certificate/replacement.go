package certificate

import (
	"crypto/x509"
	"fmt"
	"time"
)

// CheckReplacement refuses a next that loses what current has at the time now: its validity, or hostName.
func CheckReplacement(current, next *x509.Certificate, hostName string, now time.Time) error {
	isValid := func(leaf *x509.Certificate) bool { return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter) }
	if isValid(current) && !isValid(next) {
		return fmt.Errorf("new certificate is valid only from %s to %s", next.NotBefore.Format(time.RFC3339), next.NotAfter.Format(time.RFC3339))
	}
	if current.VerifyHostname(hostName) == nil {
		return next.VerifyHostname(hostName)
	}
	return nil
}
