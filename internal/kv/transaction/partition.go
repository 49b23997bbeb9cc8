package transaction

import (
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// FindRangeFunc returns the range that holds key, as far as the caller knows. key is empty for the start of the keyspace.
type FindRangeFunc func(key []byte) (meta.RangeInfo, *meta.Error)

// Part is the share of one range in a transaction.
type Part struct {
	Range meta.RangeInfo
	meta.Transaction
}

// Partition divides a valid transaction among its ranges. The parts alias its keys and values.
// An error of findRange ends it, which lets the caller refuse a transaction that needs an unavailable range.
func Partition(whole *meta.Transaction, findRange FindRangeFunc) ([]Part, *meta.Error) {
	p := partitioner{findRange: findRange, readTimestamp: whole.ReadTimestamp}
	if whole.IsInsertion() {
		return p.divideInsertion(whole)
	}
	for _, write := range whole.Writes {
		if part := p.findPart(write.Key); part != nil {
			part.Writes = append(part.Writes, write)
		}
	}
	for _, check := range whole.Checks {
		if part := p.findPart(check.Key); part != nil {
			part.Checks = append(part.Checks, check)
		}
	}
	for _, key := range whole.ReadKeys {
		if part := p.findPart(key); part != nil {
			part.ReadKeys = append(part.ReadKeys, key)
		}
	}
	// Each span that crosses a boundary gets a copy of it, and only one of the joined spans can.
	for _, span := range meta.JoinSpans(whole.ReadSpans) {
		p.addSpan(span)
	}
	if p.err != nil {
		return nil, p.err
	}
	return p.parts, nil
}

type partitioner struct {
	findRange     FindRangeFunc
	readTimestamp hlc.Timestamp
	parts         []Part
	err           *meta.Error
}

// findPart returns nil after an error. The result is valid until the next call.
func (p *partitioner) findPart(key []byte) *Part {
	if p.err != nil {
		return nil
	}
	for i := len(p.parts) - 1; i >= 0; i-- {
		if p.parts[i].Range.Descriptor.Span.ContainsKey(key) {
			return &p.parts[i]
		}
	}
	if len(p.parts) == meta.MaxTransactionRanges {
		p.err = meta.NewError(meta.CodeInvalidArgument, "the keys and intervals of the commit are in more than %d ranges", meta.MaxTransactionRanges)
		return nil
	}
	var info meta.RangeInfo
	if info, p.err = p.findRange(key); p.err != nil {
		return nil
	}
	// Overlapping parts would wait for each other's locks.
	if slices.ContainsFunc(p.parts, func(part Part) bool { return part.Range.Descriptor.Span.Overlaps(info.Descriptor.Span) }) {
		p.err = meta.NewError(meta.CodeRangeMismatch, "range %d changed while the commit was divided among its ranges", info.Descriptor.RangeID)
		return nil
	}
	p.parts = append(p.parts, Part{Range: info, Transaction: meta.Transaction{ReadTimestamp: p.readTimestamp}})
	return &p.parts[len(p.parts)-1]
}

func (p *partitioner) addSpan(span meta.Span) {
	for part := p.findPart(span.Start); part != nil; part = p.findPart(span.Start) {
		rangeSpan := part.Range.Descriptor.Span
		if rangeSpan.ContainsSpan(span) {
			part.ReadSpans = append(part.ReadSpans, span)
			return
		}
		part.ReadSpans = append(part.ReadSpans, meta.Span{Start: span.Start, End: rangeSpan.End})
		span.Start = rangeSpan.End
	}
}

func (p *partitioner) divideInsertion(whole *meta.Transaction) ([]Part, *meta.Error) {
	for writes := whole.Writes; len(writes) > 0; {
		part := p.findPart(writes[0].Key)
		if part == nil {
			return nil, p.err
		}
		count := sort.Search(len(writes), func(i int) bool { return i > 0 && !part.Range.Descriptor.Span.EndsAfter(writes[i].Key) })
		part.Writes, part.AbsentSince, writes = writes[:count], whole.AbsentSince, writes[count:]
	}
	return p.parts, nil
}
