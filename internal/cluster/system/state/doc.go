// Package state is the system group's replicated state machine: its commands, its snapshots, and the decoders for those
// of earlier releases. It knows no time, network or leadership.
//
// Other packages read the exported fields of State and Node. They change them only through methods, except that the
// replica sets the applied position.
package state
