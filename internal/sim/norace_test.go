//go:build !race

package sim

const defaultSeedCount = 1500
