// Package client is the Go client of Tidemark.
//
// A [Client] knows its region and caches the location of ranges. It sends a read at a past timestamp to the
// nearest replica, and a write or a strong read to the range's leaseholder. Concurrent calls share a
// connection to each node, and are retried on other replicas when a node fails. Create one Client per
// process with [Dial].
//
// [ReadOptions] selects a read's timestamp. Every read is exact at the timestamp that it reports.
//
// A call ends at its context's deadline, or after [Config.Timeout] if there is none. Errors are of type
// [*Error], and errors.Is matches them with [ErrConditionFailed] and the other sentinels. A write that
// failed with any error but [ErrOutcomeUnknown] never takes effect.
package client

//go:generate go test aliases_test.go -update
