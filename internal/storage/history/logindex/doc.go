// Package logindex keeps the values of recent versions in the log that made them durable. The generations of its
// history.Store hold only their addresses, and a merge copies the values that survive into the base.
//
// It is the alternative that BenchmarkDesigns compares with values in the generations. No node uses it.
package logindex
