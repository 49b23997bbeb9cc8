package raftutil

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// Logger discards Raft's routine output without formatting it, and panics on its fatal errors.
// With tens of thousands of groups on a node, one line per election would drown everything else.
var Logger raft.Logger = silentLogger{}

type silentLogger struct{}

func (silentLogger) Debug(...any)                      {}
func (silentLogger) Debugf(string, ...any)             {}
func (silentLogger) Info(...any)                       {}
func (silentLogger) Infof(string, ...any)              {}
func (silentLogger) Warning(...any)                    {}
func (silentLogger) Warningf(string, ...any)           {}
func (silentLogger) Error(...any)                      {}
func (silentLogger) Errorf(string, ...any)             {}
func (silentLogger) Fatal(values ...any)               { panic(fmt.Sprint(values...)) }
func (silentLogger) Fatalf(text string, values ...any) { panic(fmt.Sprintf(text, values...)) }
func (silentLogger) Panic(values ...any)               { panic(fmt.Sprint(values...)) }
func (silentLogger) Panicf(text string, values ...any) { panic(fmt.Sprintf(text, values...)) }
