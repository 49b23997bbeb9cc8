package raftutil

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// Logger discards Raft's routine output without formatting it, and panics on its fatal errors.
// With tens of thousands of groups on a node, one line per election would drown everything else.
var Logger raft.Logger = discardLogger{}

type discardLogger struct{}

func (discardLogger) Debug(...any)                      {}
func (discardLogger) Debugf(string, ...any)             {}
func (discardLogger) Info(...any)                       {}
func (discardLogger) Infof(string, ...any)              {}
func (discardLogger) Warning(...any)                    {}
func (discardLogger) Warningf(string, ...any)           {}
func (discardLogger) Error(...any)                      {}
func (discardLogger) Errorf(string, ...any)             {}
func (discardLogger) Fatal(values ...any)               { panic(fmt.Sprint(values...)) }
func (discardLogger) Fatalf(text string, values ...any) { panic(fmt.Sprintf(text, values...)) }
func (discardLogger) Panic(values ...any)               { panic(fmt.Sprint(values...)) }
func (discardLogger) Panicf(text string, values ...any) { panic(fmt.Sprintf(text, values...)) }
