package meta

// Channel names an independent queue and connection between two nodes,
// so that messages of one channel never wait behind those of another.
type Channel uint8

// The channels, each with the package that handles its messages.
const (
	ChannelClosedTimestamp Channel = iota // store: closed timestamp updates
	ChannelRaft                           // store: batched per-range messages
	ChannelSnapshot                       // store: snapshot chunks
	ChannelSystemRequest                  // system: heartbeats, from an agent to a member
	ChannelSystemReply                    // system: from a member to an agent
	ChannelSystemRaft                     // system: between members
	ChannelTransaction                    // store: between the leaseholders of a transaction
	ChannelSystemDirectory                // system: directory updates and lookups, from an agent to a member
	ChannelSystemCopy                     // system: snapshots and lease hints, from the leader to a member
	ChannelCount
)

// MinParallelBytes is the size from which a message of ChannelSnapshot may take a further connection, which changes its order.
// It is below the size of most ranges, since one connection limits their snapshots to about 3 MB per round trip.
const MinParallelBytes = 128 << 10

// String returns the channel's metric label.
func (c Channel) String() string {
	return [ChannelCount]string{"closed_timestamp", "raft", "snapshot", "system_request", "system_reply", "system_raft", "transaction", "system_directory", "system_copy"}[c]
}

// Network delivers messages to nodes, the sending node included. A message may be lost,
// delayed or reordered, but not corrupted.
type Network interface {
	// Send takes ownership of payload and never blocks.
	Send(to NodeID, channel Channel, payload []byte)
}
