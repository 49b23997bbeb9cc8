// Command tidemark runs and operates a Tidemark cluster.
package main

import (
	"os"
	"runtime"

	"github.com/tidemark-db/tidemark/internal/tools/cli"
)

// heapSampleBytes is the allocation per sample of the heap profile. Its stack traces took 0.5% of a node's CPU time at the default.
const heapSampleBytes = 4 << 20

func main() {
	runtime.MemProfileRate = heapSampleBytes
	os.Exit(cli.RunProcess())
}
