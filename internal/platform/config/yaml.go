package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// parseFile returns the value of each flag that text sets, as a string in command-line syntax.
func parseFile(text []byte, flags []*kong.Flag) (map[*kong.Flag]any, error) {
	entries, err := decodeMapping(text)
	if err != nil {
		return nil, err
	}
	values := map[*kong.Flag]any{}
	for index := 0; index < len(entries); index += 2 {
		key := entries[index]
		flag := findFlag(flags, strings.ReplaceAll(key.Value, "_", "-"))
		if flag == nil || flag.Name == fileFlagName {
			return nil, fmt.Errorf("line %d: unknown key %q", key.Line, key.Value)
		}
		if values[flag] != nil {
			return nil, fmt.Errorf("line %d: duplicate key %q", key.Line, key.Value)
		}
		if values[flag], err = parseValue(entries[index+1], flag); err != nil {
			return nil, fmt.Errorf("line %d: %s: %w", key.Line, key.Value, err)
		}
	}
	return values, nil
}

// decodeMapping returns the keys and values, alternating, of the only document in text.
func decodeMapping(text []byte) ([]*yaml.Node, error) {
	var entries []*yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		switch root := document.Content[0]; {
		case isNull(root):
		case root.Kind != yaml.MappingNode || entries != nil:
			return nil, fmt.Errorf("line %d: expected one document of KEY: VALUE lines", root.Line)
		default:
			entries = root.Content
		}
	}
}

// parseValue converts node to command-line syntax and checks that flag accepts it.
func parseValue(node *yaml.Node, flag *kong.Flag) (string, error) {
	text, err := formatValue(node, flag)
	if err != nil {
		return "", err
	}
	input := &kong.DecodeContext{Value: flag.Value, Scan: kong.ScanAsType(kong.FlagValueToken, text)}
	return text, flag.Mapper.Decode(input, reflect.New(flag.Target.Type()).Elem())
}

func formatValue(node *yaml.Node, flag *kong.Flag) (string, error) {
	var items []string
	switch {
	case node.Kind == yaml.AliasNode:
		return formatValue(node.Alias, flag)
	case isNull(node):
		return "", errors.New("value is missing")
	case node.Kind == yaml.ScalarNode:
		return node.Value, nil
	case node.Kind == yaml.SequenceNode && flag.Target.Kind() == reflect.Slice:
		err := node.Decode(&items)
		return kong.JoinEscaped(items, flag.Tag.Sep), err
	case node.Kind == yaml.MappingNode && flag.Target.Kind() == reflect.Map:
		var entries map[string]string
		err := node.Decode(&entries)
		for key, value := range entries {
			items = append(items, key+"="+value)
		}
		return kong.JoinEscaped(items, flag.Tag.MapSep), err
	default:
		return "", fmt.Errorf("value has the unexpected YAML type %s", node.ShortTag())
	}
}

func isNull(node *yaml.Node) bool {
	return node.ShortTag() == "!!null"
}
