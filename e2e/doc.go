// Package e2e tests the product as its users meet it: the built binary, real node processes, outside
// clients, the commands in the documentation, and the deployment files. It also checks the source's structure.
package e2e
