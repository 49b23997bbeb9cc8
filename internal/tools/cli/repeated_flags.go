package cli

import (
	"fmt"

	"github.com/spf13/pflag"
)

// singleValue is a flag that refuses a second, different value. By itself, pflag drops the first.
type singleValue struct {
	pflag.Value
	text  string
	isSet bool
}

func (v *singleValue) Set(text string) error {
	if v.isSet && text != v.text {
		return fmt.Errorf("the flag is already %q, and takes only one value", v.text)
	}
	v.text, v.isSet = text, true
	return v.Value.Set(text)
}

// refuseRepeatedFlags applies to flags that select data, whose dropped value would mean missing or misplaced rows.
func refuseRepeatedFlags(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = &singleValue{Value: flag.Value}
	}
}
