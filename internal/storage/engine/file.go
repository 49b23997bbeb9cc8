package engine

// FileID names an immutable file, whose format is its writer's. An ingestion adds it together with the keys that refer to it.
// A crash can leave a file that no key refers to.
type FileID uint64

// FileWriter writes one file of an ingestion, which keeps its errors.
type FileWriter interface {
	GetID() FileID
	// GetTargetBytes returns the size from which the caller should continue in another file.
	GetTargetBytes() int64
	// Append may modify data.
	Append(data []byte)
	// Close syncs the file. No call may follow it.
	Close()
}

// Extent is the part [Start, End) of a file.
type Extent struct {
	File       FileID
	Start, End uint64
}

// FileReader reads the files that its iterator sees. Unless the iterator's blocks may wait, a read can fail with
// blockio.ErrWouldBlock. Any other error also fails the engine.
type FileReader interface {
	// ReadBytes returns the content of extent, which is valid until the next call. If it has to read the file,
	// it continues up to readAheadEnd, for the next calls.
	ReadBytes(extent Extent, readAheadEnd uint64) ([]byte, error)
	// ReadIndex returns the content of extent, which stays valid, once verify has accepted it.
	// A file has one such extent. It stays in memory as far as the limit for indexes allows.
	ReadIndex(extent Extent, verify func(Extent, []byte) error) ([]byte, error)
	// ReportCorruption fails the engine, and returns an error that names the file.
	ReportCorruption(file FileID, cause error) error
	// Close precedes that of the iterator.
	Close()
}
