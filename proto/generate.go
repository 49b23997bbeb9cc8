// Package proto holds the gRPC schema. Run "go generate ./proto" after changing a .proto file.
package proto

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf format --write
//go:generate go tool -modfile=../tools/go.mod buf generate
