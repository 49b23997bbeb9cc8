package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// HasReplica answers the system group's audit of the directory.
func (s *Store) HasReplica(rangeID meta.RangeID) bool { return s.replicas.GetReplica(rangeID) != nil }
