//go:build race

package sim

// The race detector slows a run tenfold, and has nothing to find on one thread.
const defaultSeedCount = 120
