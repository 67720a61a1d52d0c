// Package docs_test checks the references between the documents, and from the sources to them.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// linkPattern captures the path and the anchor of a link without a scheme.
	linkPattern    = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]*))?\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// punctuationPattern matches what GitHub drops from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN_ -]`)
	mentionPattern     = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
)

// listFiles returns the paths of the source files that have one of the extensions.
func listFiles(t *testing.T, extensions ...string) (paths []string) {
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		isHidden := name != "." && strings.HasPrefix(entry.Name(), ".")
		if entry.IsDir() && (isHidden || slices.Contains([]string{"bin", "dist", "node_modules", "testdata"}, entry.Name())) {
			return fs.SkipDir
		}
		if slices.Contains(extensions, path.Ext(name)) {
			paths = append(paths, name)
		}
		return nil
	}))
	require.NotEmpty(t, paths)
	return paths
}

func readFile(t *testing.T, name string) string {
	data, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(data)
}

func readProse(t *testing.T, name string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, name), "")
}

func listAnchors(prose string) (anchors []string) {
	counts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if counts[anchor]++; counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	var problems []string
	for _, source := range listFiles(t, ".md") {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, source), ""), -1) {
			target, anchor := source, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(source), match[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				problems = append(problems, fmt.Sprintf("%s links to %s, which does not exist", source, target))
			} else if anchor != "" && !slices.Contains(listAnchors(readProse(t, target)), anchor) {
				problems = append(problems, fmt.Sprintf("%s links to %s, which has no heading #%s", source, target, anchor))
			}
		}
	}
	assert.Zero(t, len(problems), strings.Join(problems, "\n"))
}

func TestDocumentsThatSourcesMentionExist(t *testing.T) {
	for _, source := range listFiles(t, ".go", ".ts", ".js", ".yaml", ".proto") {
		for _, mention := range mentionPattern.FindAllString(readFile(t, source), -1) {
			_, err := fs.Stat(repository, mention)
			assert.NoError(t, err, "%s mentions %s", source, mention)
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	index := readFile(t, "journal/README.md")
	for _, name := range listFiles(t, ".md") {
		if entry, isEntry := strings.CutPrefix(name, "journal/"); isEntry && entry != "README.md" {
			assert.True(t, strings.Contains(index, "]("+entry+")"), "journal/README.md has no line for %s", entry)
		}
	}
}
