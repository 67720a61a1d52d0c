package node

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/wovenleaf/rsfu/internal/server/signaling"
)

// Security holds the settings that say who may connect to a node. Its tags define their flags.
type Security struct {
	TLSDirectory             string             `placeholder:"DIRECTORY" help:"Directory with ca.pem, cert.pem and key.pem for mutual TLS with other nodes and the store. Required off loopback; see rsfu keygen."`
	SignalingCertificateFile string             `placeholder:"FILE" and:"signaling" help:"PEM certificate chain with which --listen serves TLS."`
	SignalingKeyFile         string             `placeholder:"FILE" and:"signaling" help:"PEM private key of that certificate."`
	TrustedProxies           signaling.Proxies  `placeholder:"CIDR" help:"Networks of the proxies that terminate TLS for --listen, and whose X-Forwarded-For counts."`
	AllowedOrigins           []signaling.Origin `placeholder:"ORIGIN" help:"Origins of the pages that may connect, such as https://*.example.com. Default: loopback origins if --listen is on loopback."`
	TokenKeysDirectory       string             `name:"token-keys" notempty:"" placeholder:"DIRECTORY" help:"Directory with the keys that verify tokens: KID.pem for a public key, KID.key for an HS256 secret. Default: --key-file verifies them."`
	TURNURLs                 []string           `name:"turn-urls" placeholder:"URL" and:"turn" help:"turn: or turns: URLs of an external TURN server, for which clients get credentials."`
	TURNSecretFile           string             `placeholder:"FILE" and:"turn" help:"File with that server's static-auth-secret."`
}

// resolveSecurity fills in the default origins. It refuses a configuration under which plaintext
// would leave this machine, except to a declared proxy.
func (c *Config) resolveSecurity() error {
	if len(c.AllowedOrigins) == 0 && c.ListenAddress.Addr().IsLoopback() {
		c.AllowedOrigins = signaling.LoopbackOrigins
	}
	return errors.Join(c.checkPublicPort(), c.checkPrivateAddresses())
}

func (c *Config) checkPublicPort() error {
	switch {
	case c.ListenAddress.Addr().IsLoopback() || c.SignalingCertificateFile != "":
		return nil
	case len(c.TrustedProxies) == 0:
		return fmt.Errorf("listen %s is not on loopback, so signaling-certificate-file or trusted-proxies is required", c.ListenAddress)
	case c.AdvertisedURL == "":
		return errors.New("advertise-url is required, because clients reach this node through trusted-proxies")
	default:
		return nil
	}
}

func (c *Config) checkPrivateAddresses() error {
	if c.TLSDirectory != "" {
		return nil
	}
	var errs []error
	requireLoopback := func(setting, address string) {
		if !IsLoopback(address) {
			errs = append(errs, fmt.Errorf("%s %s is not on loopback, so tls-directory is required; see rsfu keygen", setting, address))
		}
	}
	requireLoopback("peer-listen", c.PeerListenAddress.String())
	if c.AdminListenAddress.IsValid() {
		requireLoopback("admin-listen", c.AdminListenAddress.String())
	}
	for _, endpoint := range c.StoreEndpoints {
		requireLoopback("store", endpoint)
	}
	return errors.Join(errs...)
}

// IsLoopback tests a HOST:PORT without resolving it.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
