package pebbleengine

import (
	"fmt"
	"log/slog"
	"math"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// MinMemoryBytes is the lowest Config.MemoryBytes.
const MinMemoryBytes = 4 << 20

const (
	// memTableBytes is the smallest that Pebble works well with. Nothing is written to the memtable.
	memTableBytes = 256 << 10
	// Pebble stalls only memtable writes at stallSublevelCount. The overload that the engine reports bounds the ingestions.
	stallSublevelCount    = 200
	overloadSublevelCount = 40
	// overloadFillFactor is the part of level 0 that no compaction has taken yet, as a multiple of what starts one.
	overloadFillFactor = 2
	// compactionDepth overlapping tables of level 0 start a compaction. Each compaction rewrites the first level below them.
	compactionDepth = 16
	// maxFirstLevelShareDivisor bounds the first level, and so the scratch space of any compaction of level 0, to a share of the disk.
	maxFirstLevelShareDivisor = 12
	// levelMultiplier is so high that Pebble adds no level above firstLevel, whatever the size of the data.
	levelMultiplier = 1 << 20
	// Compression is a quarter of the cost of a flush. Versions are temporary, so it must save more of them.
	minSavedPercent, minSavedVersionPercent = 12, 25
	// A lookup passes the filters of up to compactionDepth tables, but rarely needs that of the last level.
	filterPolicy, lastLevelFilterPolicy = bloom.FilterPolicy(16), bloom.FilterPolicy(10)
	// maxPebbleFileCount is enough for compactions and long scans. All other descriptors are for tableFiles.
	maxPebbleFileCount = 2048
	// Pebble takes minPebbleFileCount descriptors whatever its limit.
	minPebbleFileCount = 74
)

// Config holds an engine's settings.
type Config struct {
	FS        vfs.FS
	Directory string
	// MustExist refuses to create a database. A new one would delete the tables of one whose manifest is lost.
	MustExist bool
	// MemoryBytes bounds the block cache, which is allocated as it fills.
	MemoryBytes int64
	// IndexBytes bounds the resident indexes and filters of tables, which are in the Go heap. They take 0.2% to 0.7% of the data.
	// Zero selects MemoryBytes.
	IndexBytes int64
	// DiskBytes is the size of the file system, or zero if it is unknown.
	DiskBytes uint64
	// FirstLevelBytes is the size from which Pebble moves the level below level 0 to the last one. A small disk lowers it.
	// It is at least engine.MaxTableBytes. Data below that size has no such level.
	FirstLevelBytes int64
	// MaxOpenFiles bounds the file descriptors of tables. Zero selects a default.
	MaxOpenFiles int
	Logger       *slog.Logger
	// OnFatalError is called at most once, from any goroutine, for corruption or a read, ingestion or compaction
	// that fails for another reason than a full disk. It must not block or call the engine. Afterwards every operation fails.
	OnFatalError func(error)
	// ExitProcess is called for a failure, such as that of a manifest write, after which Pebble can neither continue nor close.
	// The files are then as after a crash. The engine panics if it is nil or returns.
	ExitProcess func(error)
}

func (e *Engine) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                         bufferingFS{pacingFS{checkingFS{e.config.FS, e}, e}},
		BytesPerSync:               chunkBytes,
		Comparer:                   comparer,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		ErrorIfNotExists:           e.config.MustExist,
		DisableWAL:                 true,
		Cache:                      pebble.NewCache(e.config.MemoryBytes),
		MemTableSize:               memTableBytes,
		L0CompactionThreshold:      2 * compactionDepth,
		L0CompactionFileThreshold:  math.MaxInt32,
		L0StopWritesThreshold:      stallSublevelCount,
		LBaseMaxBytes:              chooseFirstLevelBytes(e.config),
		MaxOpenFiles:               min(max(e.config.MaxOpenFiles/8, minPebbleFileCount), maxPebbleFileCount),
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, min(4, runtime.GOMAXPROCS(0)/2)) },
		Logger:                     logger{e},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				// Pebble repeats a compaction that has found no space.
				if !diskspace.IsNoSpace(err) {
					e.recordFailure(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.recordFailure(newCorruptionError(info.Path, info.Details))
			},
			CompactionBegin: func(info pebble.CompactionInfo) {
				e.compactions.addCompaction(info)
				e.requestLoadCheck()
			},
			CompactionEnd: func(info pebble.CompactionInfo) {
				e.compactions.removeCompaction(info)
				e.lacksCompactionSpace.Store(diskspace.IsNoSpace(info.Err))
				sendSignal(e.compactionEnds)
				e.handleTableChange()
			},
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { e.requestLoadCheck() },
		},
	}
	// Pebble would keep older versions in value blocks, each of which holds a 32 KiB buffer until its table is
	// finished. Under overwrites, one flush then takes eight times its size from the Go heap.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	// The writer of columnar tables wakes another goroutine for each block, which adds half to the cost of a flush.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = int64(e.maxTableBytes)
	}
	options.TargetFileSizes[0] /= 2
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return newCompressionProfile(minSavedPercent) }
	options.Levels[0].FilterPolicy = filterPolicy // the other levels inherit both
	options.Levels[lastLevel].FilterPolicy = lastLevelFilterPolicy
	options.Experimental.LevelMultiplier = levelMultiplier
	// A table that lies between two keys of an older one goes to the last level beside its two parts, and needs no compaction.
	options.Experimental.IngestSplit = func() bool { return true }
	// A compaction cannot fit its blocks to its keys. Its index blocks hold several of the longest, until a rewrite replaces them.
	options.Levels[1].IndexBlockSize = 8 * meta.MaxKeyBytes
	options.EnsureDefaults()
	return options
}

func chooseFirstLevelBytes(config Config) int64 {
	sizeBytes := config.FirstLevelBytes
	if config.DiskBytes > 0 {
		sizeBytes = min(sizeBytes, int64(config.DiskBytes/maxFirstLevelShareDivisor))
	}
	return max(sizeBytes, engine.MaxTableBytes)
}

// newCompressionProfile uses Snappy only where it saves minPercent of a sample of the blocks.
func newCompressionProfile(minPercent uint8) *sstable.CompressionProfile {
	profile := *sstable.SnappyCompression
	profile.OtherBlocks, profile.AdaptiveReductionCutoffPercent = sstable.NoCompression.OtherBlocks, minPercent
	return &profile
}

// logger adapts Pebble's log calls.
type logger struct{ engine *Engine }

func (l logger) Infof(format string, arguments ...any) {
	l.engine.config.Logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.engine.config.Logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a state, such as a failed manifest write, from which Pebble must not continue.
func (l logger) Fatalf(format string, arguments ...any) {
	if format == "%s" {
		format = "%w" // Pebble passes the error of a manifest write this way.
	}
	l.engine.recordFailure(fmt.Errorf(format, arguments...))
	if exitProcess := l.engine.config.ExitProcess; exitProcess != nil {
		exitProcess(l.engine.getFailure())
	}
	panic(l.engine.getFailure())
}
