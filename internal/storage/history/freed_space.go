package history

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxSampleCount bounds the sampled deletions of a sorted run, and separately its sampled values.
const maxSampleCount = 64

// maxEstimatedEntryCount bounds the entries of the expiry index that one estimate reads. That many are worth a sweep at any size.
const maxEstimatedEntryCount = 1 << 20

// spaceEstimate decides only when an expiry runs, and never what it keeps.
type spaceEstimate struct {
	// freedBytes is the size of the rows that have been deleted, have expired, or were overwritten with much shorter values.
	baseBytes, freedBytes int64
	// expiredBytes is the part of freedBytes for the rows of the base that have expired through expiredThrough.
	expiredBytes   int64
	expiredThrough hlc.Timestamp
}

// versionSamples holds samples of one sorted run. A write reads nothing, so only they tell how large the replaced rows are.
type versionSamples struct {
	deletions, values versionSample
	// freedBytes is valid if isMeasured is true. Both belong to the maintainer's task.
	freedBytes int64
	isMeasured bool
}

// versionSample is a pseudorandom sample of totalCount versions: those whose hash has at least zeroBitCount leading zeros.
type versionSample struct {
	versions     []sampledVersion
	totalCount   uint64
	zeroBitCount int
}

type sampledVersion struct {
	key       []byte
	timestamp hlc.Timestamp
	sizeBytes int64
	hash      uint64
}

func (s *versionSamples) addVersion(key []byte, v Version) {
	if v.IsTombstone {
		s.deletions.addVersion(key, v.Timestamp, 0)
	} else {
		s.values.addVersion(key, v.Timestamp, GetVersionSize(key, v.Value))
	}
}

func (s *versionSample) addVersion(key []byte, timestamp hlc.Timestamp, sizeBytes int64) {
	// Multiples of the golden ratio spread evenly, and follow no pattern of the keys.
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := s.totalCount * goldenRatio
	if s.totalCount++; hash > math.MaxUint64>>s.zeroBitCount {
		return
	}
	if s.versions = append(s.versions, sampledVersion{bytes.Clone(key), timestamp, sizeBytes, hash}); len(s.versions) > maxSampleCount {
		s.zeroBitCount++
		s.versions = slices.DeleteFunc(s.versions, func(v sampledVersion) bool { return v.hash > math.MaxUint64>>s.zeroBitCount })
	}
}

// measureFreedBytes counts a replaced row if the version that follows it has less than half of its size.
func (s *versionSample) measureFreedBytes(c *Cursor) (freedBytes int64) {
	for _, sampled := range s.versions {
		if !c.SeekVersion(sampled.key, sampled.timestamp-1) || c.IsTombstone {
			continue
		}
		if replacedBytes := GetVersionSize(c.Key, c.Value); replacedBytes > 2*sampled.sizeBytes {
			freedBytes += replacedBytes - sampled.sizeBytes
		}
	}
	return s.scaleToTotal(freedBytes)
}

func (s *versionSample) scaleToTotal(sampledBytes int64) int64 {
	return sampledBytes * int64(s.totalCount) / int64(max(len(s.versions), 1))
}

func (s *Store) estimateBaseBytes() (int64, error) {
	return s.storage.EstimateTableBytes(baseFormat{}.encodeSpan(meta.Span{}))
}

// estimateSpace estimates what an expiry at threshold and its sweep would free. It blocks, and may run on any goroutine.
// It continues previous, which covers no time before the last expiry. Sampled sizes are uncompressed, so compressible rows cause an earlier expiry.
func (s *Store) estimateSpace(previous spaceEstimate, threshold hlc.Timestamp) (estimate spaceEstimate, err error) {
	estimate = previous
	if estimate.baseBytes, err = s.estimateBaseBytes(); err != nil {
		return estimate, err
	}
	if err := s.addExpiredBytes(&estimate, threshold); err != nil {
		return estimate, err
	}
	estimate.freedBytes = estimate.expiredBytes
	c, err := s.GetReader().OpenStoredCursor(meta.Span{})
	if err != nil {
		return estimate, err
	}
	for _, g := range c.layerSet.sortedRuns {
		if g.oldest > threshold || g.samples == nil {
			continue
		}
		if samples := g.samples; !samples.isMeasured {
			*samples = versionSamples{isMeasured: true, freedBytes: samples.deletions.measureFreedBytes(c) + samples.values.measureFreedBytes(c)}
		}
		if estimate.freedBytes += g.samples.freedBytes; g.expiries.first != 0 && g.expiries.first <= threshold {
			estimate.freedBytes += g.sizeBytes
		}
	}
	return estimate, c.Close()
}

// addExpiredBytes advances estimate.expiredThrough to threshold. It reads the entries of the expiry index in between, and a sample of their rows.
func (s *Store) addExpiredBytes(estimate *spaceEstimate, threshold hlc.Timestamp) error {
	first := max(s.getNextExpiry(), estimate.expiredThrough+1)
	if first > threshold {
		return nil
	}
	var due versionSample
	err := s.visitIndex(encodeIndexKey(first, nil), func(entry indexChange) bool {
		if entry.getExpiresAt() > threshold {
			return false
		}
		due.addVersion(entry.engineKey, 0, 0)
		return due.totalCount < maxEstimatedEntryCount
	})
	if estimate.expiredThrough = threshold; err != nil || due.totalCount == 0 {
		return err
	}
	if due.totalCount == maxEstimatedEntryCount {
		estimate.expiredBytes = estimate.baseBytes
		return nil
	}
	c, err := s.openBaseCursor()
	if err != nil {
		return err
	}
	var sampledBytes int64
	for _, sampled := range due.versions {
		if c.seekIndexedVersion(indexChange{engineKey: sampled.key}) {
			sampledBytes += GetVersionSize(c.Key, c.Value)
		}
	}
	estimate.expiredBytes += due.scaleToTotal(sampledBytes)
	return c.Close()
}
