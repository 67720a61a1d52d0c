package member

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"reflect"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/textfile"
)

// Security selects mutual TLS for every connection of a member. The zero value selects plaintext.
type Security struct {
	// files configures etcd and the peer listener. They read the certificate and its key at each
	// handshake, and the CA only when they start.
	files transport.TLSInfo
	// client configures the requests of the member API.
	client *tls.Config
}

// LoadSecurity reads Config.TLSDirectory, which may be empty.
func LoadSecurity(directory string) (Security, error) {
	if directory == "" {
		return Security{}, nil
	}
	files := transport.TLSInfo{
		CertFile:       filepath.Join(directory, certificate.CertFile),
		KeyFile:        filepath.Join(directory, certificate.KeyFile),
		TrustedCAFile:  filepath.Join(directory, certificate.CAFile),
		ClientCertAuth: true,
		// etcd would also match a peer's certificate with its source address, which NAT changes.
		SkipClientSANVerify: true,
		MinVersion:          tls.VersionTLS13,
	}
	setPairParser(&files)
	client, err := files.ClientConfig()
	if err != nil {
		return Security{}, fmt.Errorf("TLS directory %q: %w", directory, err)
	}
	authorities, err := certificate.ReadAuthorities(files.TrustedCAFile)
	if err != nil {
		return Security{}, err
	}
	if !authorities.Equal(client.RootCAs) {
		return Security{}, fmt.Errorf("etcd skips a certificate of %s; remove any byte order mark or space before its BEGIN line", files.TrustedCAFile)
	}
	return Security{files: files, client: client}, nil
}

// checkKeyUsage fails if the other members would refuse the certificate as that of a client or of a server.
func (s Security) checkKeyUsage() error {
	if s.client == nil {
		return nil
	}
	pair, err := certificate.ReadPair(s.files.CertFile, s.files.KeyFile)
	if err != nil {
		return err
	}
	usages := pair.Leaf.ExtKeyUsage
	if len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageAny) ||
		slices.Contains(usages, x509.ExtKeyUsageServerAuth) && slices.Contains(usages, x509.ExtKeyUsageClientAuth) {
		return nil
	}
	return fmt.Errorf("extended key usage of %s must allow both server and client use", s.files.CertFile)
}

// setPairParser makes etcd accept the same certificate and key files as a node. Its Raft transport takes only
// a TLSInfo, whose parser field is not exported.
func setPairParser(files *transport.TLSInfo) {
	parsePair := func(chain, key []byte) (tls.Certificate, error) {
		return tls.X509KeyPair([]byte(textfile.Trim(string(chain))), []byte(textfile.Trim(string(key))))
	}
	field := reflect.ValueOf(files).Elem().FieldByName("parseFunc")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(parsePair))
}

// GetClientConfig returns the configuration for connecting to either port, or nil for plaintext.
func (s Security) GetClientConfig() *tls.Config {
	return s.client.Clone()
}

func (s Security) toURL(address string) *url.URL {
	if s.client == nil {
		return &url.URL{Scheme: "http", Host: address}
	}
	return &url.URL{Scheme: "https", Host: address}
}

func (s Security) toURLs(address string) []url.URL {
	return []url.URL{*s.toURL(address)}
}

// checkPlaintextAddresses fails if a member without TLS would be reachable from another machine, or
// would connect to one.
func (c Config) checkPlaintextAddresses() error {
	if c.TLSDirectory != "" {
		return nil
	}
	own := []string{c.ListenAddress, c.PeerListenAddress, c.AdvertisedAddress}
	for _, address := range slices.Concat(own, slices.Sorted(maps.Values(c.Members))) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("address %q is not on loopback, so --tls-directory is required", address)
		}
	}
	return nil
}
