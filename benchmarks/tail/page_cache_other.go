//go:build !linux

package main

func evictFile(string) error { return errUnsupportedFault }
