package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net/url"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/reload"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/server/turn"
	"github.com/wovenleaf/rsfu/protocol"
)

// credentials are the certificates and keys that a Config names by path. They reload while files runs.
type credentials struct {
	files reload.Group
	// A nil TLS configuration means plaintext. dialTLS is for peers and the store.
	signalingTLS, peerTLS, adminTLS, dialTLS *tls.Config
	// certificates are indexed by their role.
	certificates map[string]func() *tls.Certificate

	verifyToken     func(token string, now time.Time) (auth.Claims, error)
	issueICEServers func(sessionID string) []protocol.ICEServer
}

// loadCredentials requires a resolved config.
func loadCredentials(config Config) (*credentials, error) {
	c := &credentials{
		certificates:    map[string]func() *tls.Certificate{},
		verifyToken:     config.Key.Verify,
		issueICEServers: func(string) []protocol.ICEServer { return nil },
	}
	return c, errors.Join(c.loadHost(config), c.loadSignaling(config), c.loadTokenKeys(config), c.loadTURNSecret(config))
}

func (c *credentials) loadHost(config Config) error {
	if config.TLSDirectory == "" {
		return nil
	}
	peerURL, err := url.Parse(config.AdvertisedPeerURL)
	if err != nil {
		return err
	}
	host, err := certificate.LoadHost(&c.files, "tls-directory", config.TLSDirectory, peerURL.Hostname())
	if err != nil {
		return err
	}
	c.certificates["host"], c.peerTLS, c.dialTLS = host.GetCertificate, peer.EnableHTTP2(host.NewServerConfig()), host.NewClientConfig()
	if !config.AdminListenAddress.Addr().IsLoopback() {
		c.adminTLS = certificate.NewServerConfig(host.GetCertificate)
	}
	return nil
}

func (c *credentials) loadSignaling(config Config) error {
	if config.SignalingCertificateFile == "" {
		return nil
	}
	clientURL, err := url.Parse(config.AdvertisedURL)
	if err != nil {
		return err
	}
	var current *tls.Certificate
	getCertificate, err := reload.Add(&c.files, "signaling-certificate-file", func() (*tls.Certificate, error) {
		pair, err := certificate.ReadPair(config.SignalingCertificateFile, config.SignalingKeyFile)
		if err == nil && current != nil {
			err = certificate.CheckReplacement(current.Leaf, pair.Leaf, clientURL.Hostname(), time.Now())
		}
		if err == nil {
			current = pair
		}
		return pair, err
	})
	c.certificates["signaling"], c.signalingTLS = getCertificate, certificate.NewServerConfig(getCertificate)
	return err
}

func (c *credentials) loadTokenKeys(config Config) error {
	if config.TokenKeysDirectory == "" {
		return nil
	}
	// Keeping the previous set would keep a removed key valid.
	getKeys, err := reload.AddPartial(&c.files, "token-keys", func() (auth.KeySet, error) { return auth.ReadKeySet(config.TokenKeysDirectory) })
	c.verifyToken = func(token string, now time.Time) (auth.Claims, error) { return getKeys().Verify(token, now) }
	return err
}

func (c *credentials) loadTURNSecret(config Config) error {
	if config.TURNSecretFile == "" {
		return nil
	}
	getIssuer, err := reload.Add(&c.files, "turn-urls and turn-secret-file", func() (*turn.Issuer, error) {
		return turn.LoadIssuer(config.TURNURLs, config.TURNSecretFile)
	})
	c.issueICEServers = func(sessionID string) []protocol.ICEServer {
		// A client uses the credentials of its last Welcome for every later transport.
		return []protocol.ICEServer{getIssuer().IssueCredentials(time.Now().Add(cmp.Or(config.MaxSessionAge, auth.MaxTokenLifetime)), sessionID)}
	}
	return err
}

func (c *credentials) getCertificateExpiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for role, getCertificate := range c.certificates {
		expiries[role] = getCertificate().Leaf.NotAfter
	}
	return expiries
}
