package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"
)

// requestIDValue is a flag that refuses the empty string, which would let a repeated write take effect twice.
type requestIDValue string

func (v *requestIDValue) Set(text string) error {
	if text == "" {
		return errors.New("the ID is empty; give it a value, or omit it")
	}
	*v = requestIDValue(text)
	return nil
}

func (v *requestIDValue) String() string { return string(*v) }
func (*requestIDValue) Type() string     { return "ID" }

// nonEmptyValue is a flag that refuses a blank value. A line end is what remains of an empty last cell of a file with CRLF,
// and as base64 it decodes to no bytes.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if strings.Trim(text, "\r\n") == "" {
		return errors.New("the value is empty; give it a value, or omit it")
	}
	return v.Value.Set(text)
}

// refuseEmptyFlags applies to flags whose absence widens a change or restarts a read, so that an unset shell variable does neither.
// It follows refuseRepeatedFlags.
func refuseEmptyFlags(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = nonEmptyValue{flag.Value}
	}
}

// checkOmittedValues refuses a flag that has taken the next flag for its value, as after an unquoted empty shell variable.
func checkOmittedValues(flags *pflag.FlagSet, arguments []string) error {
	findFlag := func(argument string) *pflag.Flag {
		if name, isFlag := strings.CutPrefix(argument, "--"); isFlag {
			return flags.Lookup(name)
		}
		return nil
	}
	for i := 0; i+1 < len(arguments) && arguments[i] != "--"; i++ {
		if flag := findFlag(arguments[i]); flag != nil && flag.NoOptDefVal == "" {
			i++
			if name, _, _ := strings.Cut(arguments[i], "="); findFlag(name) != nil {
				return fmt.Errorf("--%s has no value before %s; if that is its value, join them with =", flag.Name, name)
			}
		}
	}
	return nil
}

// isConditionFlag reports whether an empty environment variable is an invalid value of flag. For other flags it counts as unset.
func isConditionFlag(flag *pflag.Flag) bool {
	_, isNonEmpty := flag.Value.(nonEmptyValue)
	return isNonEmpty || flag.Value.Type() == new(timestampValue).Type() || flag.Value.Type() == new(requestIDValue).Type()
}
