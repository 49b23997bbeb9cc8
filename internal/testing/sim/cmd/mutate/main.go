// Mutate removes each defence in turn and requires its test to fail. Run it from the module's root.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"github.com/tidemark-db/tidemark/internal/testing/sim/mutation"
)

func main() {
	filter := flag.String("run", "", "run only the mutations whose description contains this text")
	isList := flag.Bool("list", false, "print the mutations as Markdown tables, and run nothing")
	flag.Parse()
	if *isList {
		fmt.Print(mutation.FormatTables())
	} else if err := runMutations(*filter); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMutations(filter string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	runCount, caughtCount := 0, 0
	passingTests := map[mutation.Test]bool{}
	for _, group := range mutation.ListGroups() {
		for _, m := range group.Mutations {
			if !strings.Contains(m.Defect, filter) {
				continue
			}
			if !passingTests[m.Test] {
				if err := m.Test.CheckPasses(ctx, "."); err != nil {
					return err
				}
				passingTests[m.Test] = true
			}
			runCount++
			switch message, err := m.Run(ctx, "."); {
			case ctx.Err() != nil:
				return ctx.Err()
			case err != nil:
				fmt.Printf("MISSED  %s\n        %v\n", m.Defect, err)
			default:
				caughtCount++
				fmt.Printf("caught  %s\n        %.200s\n", m.Defect, message)
			}
		}
	}
	fmt.Printf("%d of %d mutations were caught\n", caughtCount, runCount)
	if runCount == 0 || caughtCount < runCount {
		return fmt.Errorf("%d mutations match -run %q, and %d were missed", runCount, filter, runCount-caughtCount)
	}
	return nil
}
