package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

const (
	environmentPrefix = "TIDEMARK_"
	// exclusiveFlagsAnnotation is where cobra's MarkFlagsMutuallyExclusive records its groups.
	exclusiveFlagsAnnotation = "cobra_annotation_mutually_exclusive"
	// argumentCountAnnotation holds the number of arguments from which on they take a flag's place.
	argumentCountAnnotation = "tidemark_argument_count"
)

func markReplacedByArgument(flags *pflag.FlagSet, name string, argumentCount int) {
	_ = flags.SetAnnotation(name, argumentCountAnnotation, []string{strconv.Itoa(argumentCount)}) // The caller has just added the flag.
}

// markCommandLineOnly applies to flags that select what a command removes. Their variables are meant for other commands.
func markCommandLineOnly(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		markReplacedByArgument(flags, name, 0)
	}
}

func isReplacedByArgument(flag *pflag.Flag, argumentCount int) bool {
	minCount, err := strconv.Atoi(strings.Join(flag.Annotations[argumentCountAnnotation], ""))
	return err == nil && argumentCount >= minCount
}

func getVariableName(flagName string) string {
	return environmentPrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironment sets each flag that the command line omits, and does not exclude, from its environment variable.
// It runs after a command's Args, so that function sees only the command line.
func applyEnvironment(flags *pflag.FlagSet) error {
	overridden := []string{"help"}
	flags.Visit(func(flag *pflag.Flag) {
		overridden = append(overridden, flag.Name)
		overridden = append(overridden, strings.Fields(strings.Join(flag.Annotations[exclusiveFlagsAnnotation], " "))...)
	})
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(overridden, flag.Name) || isReplacedByArgument(flag, flags.NArg()) {
			return
		}
		variable := getVariableName(flag.Name)
		if value, isSet := os.LookupEnv(variable); value != "" || isSet && isConditionFlag(flag) {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	return errors.Join(errs...)
}

// refuseIgnoredVariables applies to command-line-only flags that narrow a selection, which a silently ignored variable would widen.
func refuseIgnoredVariables(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if _, isSet := os.LookupEnv(getVariableName(name)); isSet && !flags.Changed(name) {
			return newUsageError("%s is set, but this command takes --%s only from its command line; pass the flag, or unset the variable", getVariableName(name), name)
		}
	}
	return nil
}
