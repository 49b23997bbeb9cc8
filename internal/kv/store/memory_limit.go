package store

// LimitMemory replaces Config.RetainedLogBytes and Config.PendingBytes, and limits the write buffers to bufferBytes, up to Config.BufferBytes.
func (s *Store) LimitMemory(bufferBytes, retainedLogBytes, pendingBytes int64) {
	s.storage.versions.LimitBuffers(bufferBytes)
	s.config.RetainedLogBytes, s.config.PendingBytes = retainedLogBytes, pendingBytes
}
