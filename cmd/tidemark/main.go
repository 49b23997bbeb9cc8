// Command tidemark runs and operates a Tidemark cluster.
package main

import (
	"os"

	"github.com/tidemark-db/tidemark/internal/tools/cli"
)

func main() {
	os.Exit(cli.RunProcess())
}
