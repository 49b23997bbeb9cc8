# The reason of `overloaded`

## Problem

A caller could tell a full disk from a brief queue only by the message. The router did so by `Error.Timestamp`, whose maximum meant "do not throttle".

## Design

`meta.NewOverloadedError` takes one of ten reasons, and each has a fixed `retry_after`. A node's estimate of its queue would be better, but no controller has one yet.

The Go client's protocol has no optional fields, and clients of 0.6 reject trailing bytes. There were two options:

| Option | Result |
|---|---|
| A new field, by the version in the hello | Every place that encodes an error needs its connection, and replies are built before that is known for a gateway's own node |
| The field of the conflicting key, which `overloaded` never used | Chosen. Old clients discard it. The encoder still sets the timestamp for them, so the flag remains in that one file |

`tidemark_refusals_total` is counted in the three encoders of errors, by a counter of the process. Counting at the sources would need a registry in 20 places, several of which return shared errors.
So a refusal that a gateway passes on counts twice: at its node, and at the gateway.

## Not built

One window per node, in place of the write throttle, the shedding, and the limits on reads, scans and commits. They now meet in `router/connection`, except for the limit on scans.
