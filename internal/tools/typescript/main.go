// Command typescript writes the constants and messages of package protocol as web/src/wire.ts.
// `go generate ./protocol` runs it.
package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"path/filepath"
)

// outputPath is relative to the directory of package protocol.
const outputPath = "../web/src/wire.ts"

func main() {
	source, err := generateSource(".")
	if err == nil {
		err = os.WriteFile(outputPath, []byte(source), 0o644) //nolint:gosec // It is a source file.
	}
	if err != nil {
		log.Fatal(err)
	}
}

func generateSource(directory string) (string, error) {
	scope, err := loadScope(directory)
	if err != nil {
		return "", fmt.Errorf("load the package in %s: %w", directory, err)
	}
	w := newWriter(scope)
	w.writeConstants()
	w.writeTypes("ClientMessage", "ServerMessage")
	return w.String(), errors.Join(w.errs...)
}

func loadScope(directory string) (*types.Scope, error) {
	listing, err := build.ImportDir(directory, 0)
	if err != nil {
		return nil, err
	}
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range listing.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(directory, name), nil, 0)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "source", nil), IgnoreFuncBodies: true}
	checked, err := config.Check(listing.Name, fileSet, files, nil)
	if err != nil {
		return nil, err
	}
	return checked.Scope(), nil
}
