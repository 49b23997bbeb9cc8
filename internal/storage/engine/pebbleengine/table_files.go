package pebbleengine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// evictionInterval is how long an index must be unused before another may take its memory.
// Loading one costs as much as a hundred lookups, so those that do not fit are left to Pebble instead.
const evictionInterval = 30 * time.Second

// plainShareDivisor reserves a share of the memory for the indexes of plain files. Each read of such a file would otherwise
// load its whole index, and the tables, which live longer, would keep every new one out.
const plainShareDivisor = 8

// tableFiles keeps the indexes, filters and descriptors of the files that are being read. It is safe for concurrent use.
type tableFiles struct {
	fs                             vfs.FS
	directory                      string
	options                        sstable.ReaderOptions
	maxOpenCount                   int64
	maxBytes, usedBytes, openCount atomic.Int64

	mutex sync.Mutex
	files map[uint64]*tableFile
	// plainFiles is that of the newest plainFileSet.
	plainFiles map[engine.FileID]*plainFile
	// listingCount counts the calls of buildLevels.
	listingCount uint64
	evictedAt    time.Time
}

// tableFile is safe for concurrent use.
type tableFile struct {
	owner *tableFiles
	path  string
	// lastListing is the last value of listingCount at which a table used the file.
	lastListing uint64
	// referenceCount counts the tables that use the file, in all levels that have not been released.
	referenceCount atomic.Int32
	// index and filter are nil until a lookup needs them. They change under mutex.
	index  atomic.Pointer[tableIndex]
	filter atomic.Pointer[[]byte]
	// plainIndex replaces both in a plainFile.
	plainIndex atomic.Pointer[[]byte]
	isUsed     atomic.Bool
	missScore  missScore

	mutex sync.RWMutex
	// A descriptor stays nil if too many are open. Each read then opens the file. A reader may set one, and only a writer closes it.
	descriptors  [modeCount]atomic.Pointer[descriptor]
	access       fileAccess
	chargedBytes int64
	// isExcluded leaves the file to Pebble, because it is obsolete or unsupported.
	isExcluded bool
}

// buildLevels takes the result of pebble.DB.SSTables, whose level 0 is ordered from the oldest table to the newest.
// The result keeps the descriptors of its files open until releaseLevels.
func (s *tableFiles) buildLevels(listed [][]pebble.SSTableInfo) (levels []level) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listingCount++
	for levelNumber, infos := range listed {
		tables := make([]table, len(infos))
		for index := range infos {
			info := &infos[index]
			tables[index] = table{info.Smallest.UserKey, info.Largest.UserKey, info.Largest.IsExclusiveSentinel(), s.listFile(uint64(info.BackingSSTNum))}
		}
		if levelNumber == 0 {
			levels = packSublevels(tables)
		} else if len(tables) > 0 {
			levels = append(levels, newLevel(tables))
		}
	}
	return levels
}

func (s *tableFiles) getPath(number uint64) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%06d.sst", number))
}

func (s *tableFiles) listFile(number uint64) *tableFile {
	f := s.files[number]
	if f == nil {
		f = &tableFile{owner: s, path: s.getPath(number)}
		s.files[number] = f
	}
	f.lastListing = s.listingCount
	f.referenceCount.Add(1)
	return f
}

// releaseLevels closes the files that no reader can use any more, so that their deletion frees their space.
func releaseLevels(levels []level) {
	for _, l := range levels {
		for index := range l.tables {
			if f := l.tables[index].file; f.referenceCount.Add(-1) == 0 {
				f.unloadFile(true)
			}
		}
	}
}

// closeObsoleteFiles unloads the files that the last buildLevels did not list. Their descriptors stay open for the scans that have entered them.
func (s *tableFiles) closeObsoleteFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, f := range s.files {
		if f.lastListing != s.listingCount {
			f.unloadFile(true)
			delete(s.files, number)
		}
	}
}

// isBelowTableLimit reports whether the index or filter of another table may be loaded.
func (s *tableFiles) isBelowTableLimit() bool {
	maxBytes := s.maxBytes.Load()
	return s.usedBytes.Load() < maxBytes-maxBytes/plainShareDivisor
}

// hasFreeMemory is isBelowTableLimit, and first evicts the files that were not used for evictionInterval if that is false.
func (s *tableFiles) hasFreeMemory() bool {
	if !s.isBelowTableLimit() && s.mutex.TryLock() {
		if time.Since(s.evictedAt) >= evictionInterval {
			s.evictedAt = time.Now()
			for _, f := range s.files {
				f.unloadIfUnused()
			}
			for _, f := range s.plainFiles {
				f.unloadIfUnused()
			}
		}
		s.mutex.Unlock()
	}
	return s.isBelowTableLimit()
}

func (s *tableFiles) setPlainFiles(files map[engine.FileID]*plainFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.plainFiles = files
}

func (f *tableFile) markUsed() {
	if !f.isUsed.Load() {
		f.isUsed.Store(true)
	}
}

func (f *tableFile) unloadIfUnused() {
	if !f.isUsed.Swap(false) {
		f.unloadFile(false)
	}
}

func (f *tableFile) setAccessLocked(file vfs.File) {
	if f.access = getFileAccess(file); f.access.sectorBytes > 0 {
		f.missScore.Store(initialScore)
	}
}

func (f *tableFile) unloadFile(isObsolete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.index.Store(nil)
	f.filter.Store(nil)
	f.plainIndex.Store(nil)
	f.chargeMemory(-f.chargedBytes)
	if !isObsolete || f.referenceCount.Load() == 0 {
		f.closeDescriptorsLocked()
	}
	f.isExcluded = f.isExcluded || isObsolete
}

func (f *tableFile) chargeMemory(sizeBytes int64) {
	f.chargedBytes += sizeBytes
	f.owner.usedBytes.Add(sizeBytes)
}

// getIndex returns nil if Pebble has to read the file. After an error, Pebble meets and reports it too, unless the file is obsolete.
func (f *tableFile) getIndex(mayWait bool) *tableIndex {
	f.markUsed()
	if index := f.index.Load(); index != nil || !mayWait || !f.owner.hasFreeMemory() {
		return index
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.index.Load() == nil && !f.isExcluded {
		f.isExcluded = errors.Is(f.loadIndex(), errUnsupportedTable)
	}
	return f.index.Load()
}

func (f *tableFile) loadIndex() error {
	file, err := f.owner.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	index, err := loadTableIndex(file, f.owner.options)
	if err != nil {
		return err
	}
	f.setAccessLocked(file)
	f.chargeMemory(index.getSizeBytes())
	f.index.Store(index)
	return nil
}

// needsFilterLoad reports whether the filter is absent although there is memory for it.
func (f *tableFile) needsFilterLoad(index *tableIndex) bool {
	return f.filter.Load() == nil && index.filterHandle.Length > 0 && f.owner.isBelowTableLimit()
}

// mayContain returns false only if no key of the file has prefix.
func (f *tableFile) mayContain(index *tableIndex, prefix []byte, mayWait bool) bool {
	filter := f.filter.Load()
	if filter == nil && mayWait && index.filterHandle.Length > 0 && f.owner.hasFreeMemory() {
		filter = f.loadFilter(index)
	}
	return filter == nil || filterPolicy.MayContain(sstable.TableFilter, *filter, prefix)
}

// loadFilter returns nil after an error.
func (f *tableFile) loadFilter(index *tableIndex) *[]byte {
	filter, err := new(blockBuffer).readBlock(f, index.filterHandle, index.checksumType)
	if err != nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isExcluded && f.filter.CompareAndSwap(nil, &filter) {
		f.chargeMemory(int64(cap(filter)))
	}
	return &filter
}
