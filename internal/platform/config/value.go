package config

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// notEmptyTag marks a flag whose empty value would select a default that is unsafe in a deployment.
const notEmptyTag = "notempty"

var octalPattern = regexp.MustCompile(`^[+-]?0[0-9_]`)

// addValueChecks makes flag refuse the text that kong would misread, from any source.
func addValueChecks(flag *kong.Flag) {
	if flag.IsBool() {
		return
	}
	mapper := flag.Mapper
	flag.Mapper = kong.MapperFunc(func(input *kong.DecodeContext, target reflect.Value) error {
		if text, isText := input.Scan.Peek().Value.(string); isText {
			if err := checkValue(flag, text, target); err != nil {
				return err
			}
		}
		return mapper.Decode(input, target)
	})
}

// checkValue checks text before it is decoded into target, which has the earlier values of a repeated flag.
func checkValue(flag *kong.Flag, text string, target reflect.Value) error {
	isInteger := (target.CanInt() || target.CanUint()) && target.Type() != reflect.TypeFor[time.Duration]()
	switch {
	case text == "" && flag.Tag.Has(notEmptyTag):
		return errors.New("value is empty")
	case isInteger && octalPattern.MatchString(text):
		return fmt.Errorf("expected a number without a leading zero but got %q", text)
	case target.Kind() == reflect.Map:
		isListed := map[string]bool{}
		for _, name := range target.MapKeys() {
			isListed[name.String()] = true
		}
		for _, entry := range kong.SplitEscaped(text, flag.Tag.MapSep) {
			name, _, _ := strings.Cut(entry, "=")
			if isListed[name] {
				return fmt.Errorf("duplicate name %q", name)
			}
			isListed[name] = true
		}
	}
	return nil
}
