package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
)

const (
	authorityKeyFile  = "ca-key.pem"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	hostLifetime      = 2 * 365 * 24 * time.Hour
	// maxClockSkew makes a new certificate valid on a machine whose clock is behind.
	maxClockSkew = time.Hour
)

var dnsNameSyntax = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Names are the DNS names and IP addresses at which a host is reached. There is at least one.
type Names []string

// ParseNames parses a comma-separated list.
func ParseNames(text string) (Names, error) {
	names := strings.Split(text, ",")
	for _, name := range names {
		if net.ParseIP(name) == nil && !dnsNameSyntax.MatchString(name) {
			return nil, fmt.Errorf("host name is %q, expected a DNS name or an IP address, without a port", name)
		}
	}
	return names, nil
}

// Authority is a cluster's private certificate authority.
type Authority struct {
	pair *tls.Certificate
}

// OpenAuthority reads the authority in directory, which it generates if directory does not exist.
func OpenAuthority(directory string) (*Authority, error) {
	certificatePath, keyPath := filepath.Join(directory, CAFile), filepath.Join(directory, authorityKeyFile)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		template := newTemplate("rsfu cluster CA", authorityLifetime)
		template.KeyUsage, template.IsCA, template.MaxPathLenZero = x509.KeyUsageCertSign, true, true
		if err := createPair(certificatePath, keyPath, template, nil); err != nil {
			return nil, err
		}
	}
	pair, err := ReadPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return &Authority{pair}, nil
}

// IssueHost creates the files that LoadHost reads in directory. It replaces no file.
func (a *Authority) IssueHost(directory string, names Names) error {
	template := newTemplate(names[0], hostLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	if err := createPair(filepath.Join(directory, CertFile), filepath.Join(directory, KeyFile), template, a.pair); err != nil {
		return err
	}
	return createPEMFile(filepath.Join(directory, CAFile), "CERTIFICATE", a.pair.Leaf.Raw)
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-maxClockSkew), NotAfter: time.Now().Add(lifetime),
	}
}

// createPair generates a key and its certificate, which is self-signed if issuer is nil.
func createPair(certificatePath, keyPath string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := createPEMFile(keyPath, "PRIVATE KEY", keyDER); err != nil {
		return err
	}
	return createPEMFile(certificatePath, "CERTIFICATE", certificateDER)
}

func createPEMFile(path, blockType string, der []byte) error {
	return textfile.Create(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
}
