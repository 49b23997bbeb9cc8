package cli

import (
	"errors"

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

// isConditionFlag reports whether an empty environment variable is an invalid value of flag. For other flags it counts as unset.
func isConditionFlag(flag *pflag.Flag) bool {
	return flag.Value.Type() == new(timestampValue).Type() || flag.Value.Type() == new(requestIDValue).Type()
}
