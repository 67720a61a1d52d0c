// Package config lets a kong command take each of its flags from the environment or a YAML file.
// A flag overrides the environment, which overrides the file.
package config

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const (
	fileFlagName      = "config"
	environmentPrefix = "RSFU_"
)

// File adds --config to the command that has it as a field tagged embed:"".
type File struct {
	Config string `placeholder:"FILE" help:"YAML file whose keys are the names of these flags."`
}

// BindEnvironment gives every flag of a command with a File its variable: RSFU_KEY_FILE for --key-file.
// It also adds the checks of checkValue.
func BindEnvironment() kong.Option {
	return kong.PostBuild(func(parser *kong.Kong) error {
		for _, command := range parser.Model.Leaves(false) {
			if findFlag(command.Flags, fileFlagName) == nil {
				continue
			}
			for _, flag := range command.Flags {
				flag.Envs = []string{getVariableName(flag)}
				flag.Tag.Envs = flag.Envs
				addValueChecks(flag)
			}
		}
		return nil
	})
}

// BeforeResolve is the kong hook that reads the file.
func (File) BeforeResolve(parsed *kong.Context) error {
	flags := parsed.Selected().Flags
	path, _ := parsed.FlagValue(findFlag(flags, fileFlagName)).(string)
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("--%s: %w", fileFlagName, err)
	}
	values, err := parseFile(text, flags)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, element := range parsed.Path {
		if flag := element.Flag; values[flag] != nil && values[flag] != "" && parsed.FlagValue(flag) == "" {
			return fmt.Errorf("--%s is empty, but %s sets it; remove one of them", flag.Name, path)
		}
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		switch variable, isSet := os.LookupEnv(getVariableName(flag)); {
		case !isSet:
			return values[flag], nil
		case variable == "" && values[flag] != nil && values[flag] != "":
			// A template with a missing value gives an empty variable, which would turn the setting off.
			return nil, fmt.Errorf("%s is empty, but %s sets %s; remove one of them", getVariableName(flag), path, flag.Name)
		default:
			return nil, nil
		}
	}))
	return nil
}

func getVariableName(flag *kong.Flag) string {
	return environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

func findFlag(flags []*kong.Flag, name string) *kong.Flag {
	if index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name }); index >= 0 {
		return flags[index]
	}
	return nil
}
