package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/node"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
)

type keygenCommand struct {
	Directory string   `default:"rsfu-secrets" help:"Output directory. Use the same one again to add hosts."`
	Hosts     []string `arg:"" help:"For each host, the comma-separated DNS names and IP addresses at which other hosts reach it."`
}

// Run replaces no file, and writes nothing if an argument is invalid.
func (c *keygenCommand) Run() error {
	hosts, err := c.parseHosts()
	if err != nil {
		return err
	}
	authorityDirectory, sharedDirectory := filepath.Join(c.Directory, "ca"), filepath.Join(c.Directory, "shared")
	if isMissing(authorityDirectory) && !isMissing(sharedDirectory) {
		return fmt.Errorf("%s is missing, and the existing hosts would not trust a new CA", authorityDirectory)
	}
	authority, err := certificate.OpenAuthority(authorityDirectory)
	if err == nil && isMissing(sharedDirectory) {
		err = createSharedKeys(sharedDirectory)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s: keep it off the servers; it issues certificates\n%s: copy to every node\n", authorityDirectory, sharedDirectory)
	for _, names := range hosts {
		if err := authority.IssueHost(c.getHostDirectory(names), names); err != nil {
			return err
		}
		fmt.Printf("%s: copy to that host, as its --tls-directory\n", c.getHostDirectory(names))
	}
	return nil
}

func (c *keygenCommand) parseHosts() (hosts []certificate.Names, err error) {
	listed := map[string]bool{}
	for _, text := range c.Hosts {
		names, err := certificate.ParseNames(text)
		switch {
		case err != nil:
			return nil, err
		case listed[names[0]]:
			return nil, fmt.Errorf("host %q is listed twice", names[0])
		case !isMissing(c.getHostDirectory(names)):
			return nil, fmt.Errorf("%s already exists; to renew the certificate, remove it first", c.getHostDirectory(names))
		}
		hosts, listed[names[0]] = append(hosts, names), true
	}
	return hosts, nil
}

func (c *keygenCommand) getHostDirectory(names certificate.Names) string {
	return filepath.Join(c.Directory, "hosts", names[0])
}

// createSharedKeys writes the secrets that all nodes have in common, and the bearer tokens that follow from them.
func createSharedKeys(directory string) error {
	clusterKey := auth.GenerateKey()
	webhookSecret, err := webhook.DeriveSecret(clusterKey)
	if err != nil {
		return err
	}
	return errors.Join(
		auth.WriteKeyFile(filepath.Join(directory, "cluster.key"), clusterKey),
		auth.WriteKeyFile(filepath.Join(directory, "token-keys", auth.DefaultKeyID+".key"), auth.GenerateKey()),
		createBearerToken(directory, clusterKey, node.MetricsPurpose),
		createBearerToken(directory, clusterKey, admin.TokenPurpose),
		textfile.Create(filepath.Join(directory, "webhook.secret"), []byte(webhookSecret+"\n")))
}

func createBearerToken(directory string, clusterKey auth.Key, purpose string) error {
	token, err := clusterKey.DeriveSecret(purpose)
	if err != nil {
		return err
	}
	return textfile.Create(filepath.Join(directory, purpose+".token"), []byte(token+"\n"))
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
