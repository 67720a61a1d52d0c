package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/node"
)

// adminFlags are shared by the commands that call the admin API.
type adminFlags struct {
	AdminURL       string `required:"" env:"RSFU_ADMIN_URL" placeholder:"URL" help:"http:// or https:// URL of any node's --admin-listen address."`
	AdminTokenFile string `required:"" env:"RSFU_ADMIN_TOKEN_FILE" placeholder:"FILE" help:"File with the bearer token, from rsfu keygen or rsfu secret admin."`
	CAFile         string `name:"ca-file" env:"RSFU_CA_FILE" placeholder:"FILE" help:"PEM certificates that verify the node. Default: the system's."`
	JSON           bool   `help:"Print JSON instead of a table."`
}

func (f *adminFlags) newClient() (admin.Client, error) {
	if !isSecureURL(f.AdminURL) {
		return admin.Client{}, fmt.Errorf("--admin-url is %q, expected https://HOST:PORT or, on loopback, http://HOST:PORT", f.AdminURL)
	}
	token, err := textfile.Read(f.AdminTokenFile)
	if err != nil {
		return admin.Client{}, fmt.Errorf("--admin-token-file: %w", err)
	}
	tlsConfig := &tls.Config{}
	if f.CAFile != "" {
		if tlsConfig.RootCAs, err = certificate.ReadAuthorities(f.CAFile); err != nil {
			return admin.Client{}, fmt.Errorf("--ca-file: %w", err)
		}
	}
	return admin.Client{URL: f.AdminURL, Token: token, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}}, nil
}

// isSecureURL reports whether a request to text keeps its bearer token off the network in plaintext.
func isSecureURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "https" && parsed.Host != "" || parsed.Scheme == "http" && node.IsLoopback(parsed.Host))
}

// view prints the resources of one type.
type view[T any] struct {
	headings  []string
	listCells func(T) []any
}

func (v view[T]) printList(ctx context.Context, flags *adminFlags, path ...string) error {
	client, err := flags.newClient()
	if err != nil {
		return err
	}
	items, err := admin.ListAll[T](ctx, client, path...)
	if _, isPartial := errors.AsType[*admin.PartialListError](err); err != nil && !isPartial {
		return err
	}
	if flags.JSON {
		return errors.Join(printJSON(items), err)
	}
	return errors.Join(v.printTable(items...), err)
}

func (v view[T]) printResponse(ctx context.Context, flags *adminFlags, call admin.Call) error {
	client, err := flags.newClient()
	if err != nil {
		return err
	}
	item, err := admin.SendOrderedCall[T](ctx, client, call)
	if err != nil {
		return err
	}
	if flags.JSON {
		return printJSON(item)
	}
	return v.printTable(item)
}

func (v view[T]) printTable(items ...T) error {
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(writer, strings.Join(v.headings, "\t"))
	for _, item := range items {
		var cells []string
		for _, value := range v.listCells(item) {
			cells = append(cells, formatCell(value))
		}
		_, _ = fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	return writer.Flush()
}

// formatCell quotes text that has invisible characters, such as those that reverse a terminal's line.
func formatCell(value any) string {
	switch text := fmt.Sprint(value); {
	case text == "":
		return "-"
	case strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsGraphic(character) }):
		return strconv.Quote(text)
	default:
		return text
	}
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
