// Package turn issues credentials for an external TURN server that shares a secret with the nodes:
// coturn's use-auth-secret scheme.
package turn

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/protocol"
)

const minSecretBytes = 16

// urlSyntax follows RFC 7065, and captures the port. A browser refuses to create a connection with any other URL.
var urlSyntax = regexp.MustCompile(`^turns?:(?:[\w.-]+|\[[[:xdigit:]:]+\])(?::(\d+))?(?:\?transport=(?:udp|tcp))?$`)

// Issuer creates credentials for the servers at its URLs.
type Issuer struct {
	urls   []string
	secret []byte
}

// LoadIssuer validates urls and reads the shared secret from the file at secretPath.
func LoadIssuer(urls []string, secretPath string) (*Issuer, error) {
	for _, url := range urls {
		if err := validateURL(url); err != nil {
			return nil, err
		}
	}
	secret, err := textfile.Read(secretPath)
	if err != nil {
		return nil, err
	}
	if len(secret) < minSecretBytes {
		return nil, fmt.Errorf("secret in %s has %d bytes, expected at least %d", secretPath, len(secret), minSecretBytes)
	}
	return &Issuer{urls: urls, secret: []byte(secret)}, nil
}

func validateURL(url string) error {
	match := urlSyntax.FindStringSubmatch(url)
	if match == nil {
		return fmt.Errorf("URL is %q, expected turn:HOST:PORT or turns:HOST:PORT, with an optional ?transport=tcp", url)
	}
	if port, err := strconv.ParseUint(match[1], 10, 16); match[1] != "" && (err != nil || port == 0) {
		return fmt.Errorf("URL is %q, expected a port from 1 to 65535", url)
	}
	return nil
}

// IssueCredentials returns credentials whose username names sessionID, and no person, in the TURN server's log.
func (i *Issuer) IssueCredentials(expiresAt time.Time, sessionID string) protocol.ICEServer {
	username := fmt.Sprintf("%d:%s", expiresAt.Unix(), sessionID)
	mac := hmac.New(sha1.New, i.secret)
	mac.Write([]byte(username))
	return protocol.ICEServer{URLs: i.urls, Username: username, Credential: base64.StdEncoding.EncodeToString(mac.Sum(nil))}
}
