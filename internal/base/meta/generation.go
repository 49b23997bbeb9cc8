package meta

// ClusterGeneration is zero in a new cluster, and grows with each recovery, from a minority or from copies.
// Nodes of different generations exchange no messages.
type ClusterGeneration uint32

// NewGenerationChangeError refuses a read whose rows would be from before and after a recovery.
func NewGenerationChangeError(first, second ClusterGeneration) *Error {
	return NewError(CodeHistoryCollected, "the read began in cluster generation %d, and a recovery has started generation %d; start it again", first, second)
}
