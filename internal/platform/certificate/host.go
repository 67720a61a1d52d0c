// Package certificate issues and loads the certificates with which nodes and store members
// authenticate each other.
package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/platform/reload"
	"github.com/wovenleaf/rsfu/internal/platform/textfile"
)

// The files of a host's directory.
const (
	CAFile   = "ca.pem"
	CertFile = "cert.pem"
	KeyFile  = "key.pem"
)

// Host is one machine's certificate, and the authorities whose certificates it accepts.
type Host struct {
	// GetCertificate returns the current certificate.
	GetCertificate func() *tls.Certificate
	authorities    *x509.CertPool
}

// LoadHost reads a host's directory, and checks that others would accept the certificate for hostName.
// The certificate and its key reload with group; CAFile does not.
func LoadHost(group *reload.Group, setting, directory, hostName string) (*Host, error) {
	authorities, err := ReadAuthorities(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	getCertificate, err := reload.Add(group, setting, func() (*tls.Certificate, error) {
		pair, err := ReadPair(filepath.Join(directory, CertFile), filepath.Join(directory, KeyFile))
		if err != nil {
			return nil, err
		}
		return pair, verifyChain(pair, authorities, hostName)
	})
	if err != nil {
		return nil, err
	}
	return &Host{GetCertificate: getCertificate, authorities: authorities}, nil
}

func verifyChain(pair *tls.Certificate, authorities *x509.CertPool, hostName string) error {
	intermediates, err := x509.ParseCertificates(slices.Concat(pair.Certificate[1:]...))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{DNSName: hostName, Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	// Verify accepts any one of several KeyUsages, and a host needs both.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := pair.Leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}

// NewServerConfig returns the configuration of a server that requires a client certificate.
func (h *Host) NewServerConfig() *tls.Config {
	config := NewServerConfig(h.GetCertificate)
	config.MinVersion, config.ClientAuth, config.ClientCAs = tls.VersionTLS13, tls.RequireAndVerifyClientCert, h.authorities
	return config
}

// NewClientConfig returns the configuration of a client of other hosts.
func (h *Host) NewClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: h.authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return h.GetCertificate(), nil },
	}
}

// NewServerConfig returns the configuration of a server that does not ask for a client certificate.
func NewServerConfig(getCertificate func() *tls.Certificate) *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil }}
}

// ReadPair reads a PEM certificate chain and its private key.
func ReadPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, err := textfile.Read(certificatePath)
	if err != nil {
		return nil, err
	}
	key, err := textfile.Read(keyPath)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(chain), []byte(key))
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certificatePath, keyPath, err)
	}
	return &pair, nil
}

// ReadAuthorities reads a file of PEM certificates.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	// Each appended file can bring a byte order mark, which would hide its first certificate.
	if !pool.AppendCertsFromPEM([]byte(strings.ReplaceAll(text, "\uFEFF", ""))) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}
