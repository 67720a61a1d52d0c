package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// value is a YAML node with its key path. Its parse methods record an invalid value in firstError
// and return a zero value, so that a caller checks for errors once.
type value struct {
	node       *yaml.Node
	path       string
	firstError *error
}

func (v value) newChild(node *yaml.Node, path string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node: node, path: path, firstError: v.firstError}
}

func (v value) failf(format string, args ...any) {
	if *v.firstError != nil {
		return
	}
	location := fmt.Sprintf("line %d", v.node.Line)
	if v.path != "" {
		location += ": " + v.path
	}
	*v.firstError = fmt.Errorf("%s: %s", location, fmt.Sprintf(format, args...))
}

// reject records that v is not what the formatted text describes.
func (v value) reject(expectedFormat string, args ...any) {
	actual := fmt.Sprintf("%.80q", v.node.Value)
	switch v.node.Kind {
	case yaml.MappingNode:
		actual = "a mapping"
	case yaml.SequenceNode:
		actual = fmt.Sprintf("a list of %d items", len(v.node.Content))
	}
	v.failf("got %s, expected %s", actual, fmt.Sprintf(expectedFormat, args...))
}

// parseInteger accepts only decimal digits: YAML would read 010 as 8 and truncate 2.5.
func (v value) parseInteger(minimum, maximum int) int {
	number, err := strconv.Atoi(v.node.Value)
	if err != nil || number < minimum || number > maximum {
		v.reject("an integer from %d to %d", minimum, maximum)
		return 0
	}
	return number
}

func (v value) parseNumber(minimum, maximum float64) float64 {
	number, err := strconv.ParseFloat(v.node.Value, 64)
	if err == nil && number >= minimum && number <= maximum {
		return number
	}
	v.reject("a number from %g to %g", minimum, maximum)
	return 0
}

func (v value) parseFraction() float64 {
	return v.parseNumber(0, 1)
}

func (v value) parseDuration(minimum, maximum time.Duration) time.Duration {
	duration, err := time.ParseDuration(v.node.Value)
	if err != nil || duration < minimum || duration > maximum {
		v.reject("a duration from %s to %s, with a unit as in 250ms or 30s", minimum, maximum)
		return 0
	}
	return duration
}

func (v value) parseBool() (result bool) {
	if v.node.ShortTag() == "!!null" || v.node.Decode(&result) != nil {
		v.reject("true or false")
	}
	return result
}

// parseIndex accepts an index below count, or one of the keywords.
func (v value) parseIndex(count int, keywords map[string]int) int {
	if index, found := keywords[v.node.Value]; found {
		return index
	}
	index, err := strconv.Atoi(v.node.Value)
	if err != nil || index < 0 || index >= count {
		v.reject("%s or an index from 0 to %d", joinNames(slices.Sorted(maps.Keys(keywords))), count-1)
		return 0
	}
	return index
}

func parseChoice[T ~string](v value, choices []T) T {
	if !slices.Contains(choices, T(v.node.Value)) {
		v.reject("one of %s", joinNames(choices))
		return ""
	}
	return T(v.node.Value)
}

func parseChoices[T ~string](v value, choices []T) (selected []T) {
	for _, item := range v.parseList(1) {
		selected = append(selected, parseChoice(item, choices))
	}
	return selected
}

// parseList takes an empty value as an empty list.
func (v value) parseList(minimumCount int) (items []value) {
	isList := v.node.Kind == yaml.SequenceNode || v.node.ShortTag() == "!!null"
	if count := len(v.node.Content); !isList || count < minimumCount || count > MaxListItems {
		v.reject("a list of %d to %d items", minimumCount, MaxListItems)
		return nil
	}
	for index, node := range v.node.Content {
		items = append(items, v.newChild(node, fmt.Sprintf("%s[%d]", v.path, index)))
	}
	return items
}

// parseMapping resolves merge keys. The YAML library rejects duplicate keys, cyclic merges and
// excessive alias expansion.
func (v value) parseMapping() map[string]value {
	if v.node.Kind != yaml.MappingNode {
		v.reject("a mapping")
	}
	if *v.firstError != nil {
		return nil
	}
	var nodes map[string]yaml.Node
	if err := v.node.Decode(&nodes); err != nil {
		v.failf("%v", err)
		return nil
	}
	children := make(map[string]value, len(nodes))
	for key, node := range nodes {
		children[key] = v.newChild(&node, strings.TrimPrefix(fmt.Sprintf("%s.%.80s", v.path, key), "."))
	}
	return children
}

// field is one key that a mapping may have.
type field struct {
	key        string
	isRequired bool
	parse      func(value)
}

func required(key string, parse func(value)) field { return field{key, true, parse} }
func optional(key string, parse func(value)) field { return field{key, false, parse} }

// parseFields parses a mapping in the order of fields, so that a field may depend on earlier ones.
func (v value) parseFields(fields ...field) {
	children := v.parseMapping()
	var knownKeys []string
	for _, f := range fields {
		knownKeys = append(knownKeys, f.key)
	}
	for _, key := range slices.Sorted(maps.Keys(children)) {
		if !slices.Contains(knownKeys, key) {
			children[key].failf("unknown key, expected one of %s", joinNames(knownKeys))
		}
	}
	for _, f := range fields {
		if child, found := children[f.key]; found {
			f.parse(child)
		} else if f.isRequired {
			v.failf("key %s is required", f.key)
		}
	}
}

func joinNames[T ~string](names []T) string {
	texts := make([]string, len(names))
	for index, name := range names {
		texts[index] = string(name)
	}
	return strings.Join(texts, ", ")
}
