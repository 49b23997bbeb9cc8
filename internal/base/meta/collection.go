package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// CollectionReport says how much history a node has collected, and asks to collect.
type CollectionReport struct {
	// HighestThreshold is the highest collection threshold that a replica has had in the node's process.
	HighestThreshold hlc.Timestamp
	// RequestedThreshold is the highest one that Retention allows.
	RequestedThreshold hlc.Timestamp
	// LastExpiry is at or above the expiry of each of the node's rows. It is zero if none has had one.
	// Until a heartbeat of the process is answered, it covers only the rows that the process has started with, logged ones too.
	LastExpiry hlc.Timestamp
	// Retention is the cluster's, as far as the node knows it. FlagRetention is the node's --retention.
	Retention, FlagRetention time.Duration
}
