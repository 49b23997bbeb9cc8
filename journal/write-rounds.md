# Rounds of writes

## Problem

A write had a pooled object of about 400 bytes, which the connection, the store's thread, a callback's goroutine and the replying goroutine each touched while it was cold.
That took 29% of a node that was saturated with writes. The store's thread took 1,024 writes per pass, so with 1,000 ranges nearly every write paid for an entry of its own, however long the backlog was.

## Design

A connection decodes the writes of one read into a reused array, and charges and submits them together. The store copies plain writes into the chunks of its inbox.
A **round** sorts up to 8,192 of them by range, and stamps and logs those of one range in one visit. It starts when the log can start another sync, so it delays no write.
A reply needs only a tag with the call's ID and its charge.
