package pebbleengine

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// MinMemoryBytes is the lowest Config.MemoryBytes.
const MinMemoryBytes = 4 << 20

const (
	// memTableBytes is the smallest that Pebble works well with. Nothing is written to the memtable.
	memTableBytes = 256 << 10
	// Ingestions block when level 0 reaches stallSublevelCount. The engine reports overload before that.
	stallSublevelCount    = 200
	overloadSublevelCount = 30
	// overloadFillFactor is the part of level 0 that no compaction has taken yet, as a multiple of what starts one.
	overloadFillFactor = 2
	// maxLevelZeroFileCount starts compactions of files that barely overlap, as those of ascending keys do.
	// Each can add a sublevel, which every read has to visit.
	maxLevelZeroFileCount = 128
	bloomBitsPerKey       = 10
)

// Config holds an engine's settings.
type Config struct {
	FS        vfs.FS
	Directory string
	// MustExist refuses to create a database. A new one would delete the tables of one whose manifest is lost.
	MustExist bool
	// MemoryBytes bounds the block cache, which is allocated as it fills.
	MemoryBytes int64
	// MaxOpenFiles bounds the file descriptors of tables. Zero selects Pebble's default.
	MaxOpenFiles int
	Logger       *slog.Logger
	// OnFatalError is called at most once, from any goroutine, for corruption or a failed read, ingestion or
	// compaction. It must not block or call the engine. Afterwards every operation fails.
	OnFatalError func(error)
}

// comparer orders keys bytewise. Split lets the bloom filters hold user keys instead of versions.
// Index keys are not shortened, because a truncated version suffix would change a key's prefix.
var comparer = &pebble.Comparer{
	Name:                 "tidemark.v1",
	Compare:              pebble.DefaultComparer.Compare,
	Equal:                pebble.DefaultComparer.Equal,
	AbbreviatedKey:       pebble.DefaultComparer.AbbreviatedKey,
	Split:                engine.GetPrefixLength,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	Separator:            func(buffer, key, _ []byte) []byte { return append(buffer, key...) },
	Successor:            func(buffer, key []byte) []byte { return append(buffer, key...) },
	ImmediateSuccessor:   appendNextPrefix,
}

// appendNextPrefix appends a bound above all keys that have prefix and below all higher prefixes.
func appendNextPrefix(buffer, prefix []byte) []byte {
	buffer = append(buffer, prefix...)
	if bytes.HasSuffix(prefix, []byte(engine.KeyTerminator)) && engine.HasVersions(prefix[0]) {
		buffer[len(buffer)-1]++
		return buffer
	}
	return append(buffer, 0)
}

func (e *Engine) newOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                         bufferingFS{e.config.FS},
		BytesPerSync:               2 << 20,
		Comparer:                   comparer,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		ErrorIfNotExists:           e.config.MustExist,
		DisableWAL:                 true,
		CacheSize:                  e.config.MemoryBytes,
		MemTableSize:               memTableBytes,
		L0CompactionThreshold:      12,
		L0CompactionFileThreshold:  maxLevelZeroFileCount,
		L0StopWritesThreshold:      stallSublevelCount,
		LBaseMaxBytes:              256 << 20,
		MaxOpenFiles:               e.config.MaxOpenFiles,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, min(4, runtime.GOMAXPROCS(0)/2)) },
		Logger:                     logger{e},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { e.recordFailure(err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.recordFailure(fmt.Errorf("file %s is corrupt: %w", info.Path, info.Details))
			},
			CompactionBegin: func(pebble.CompactionInfo) { e.requestLoadCheck() },
			CompactionEnd:   func(pebble.CompactionInfo) { e.requestLoadCheck() },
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
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // the other levels inherit it
	options.EnsureDefaults()
	return options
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
	l.engine.recordFailure(fmt.Errorf(format, arguments...))
	panic(l.engine.getFailure())
}
