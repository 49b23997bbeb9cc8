package meta

// GetDeletedSpan returns the keys of a write that has IsRangeDelete.
func (w *Write) GetDeletedSpan() Span { return Span{Start: w.Key, End: w.EndKey} }

func (w *Write) validateRangeDelete() *Error {
	switch span := w.GetDeletedSpan(); {
	case !w.IsRangeDelete:
		return nil
	case !w.IsDelete || w.HasCondition || w.HasRequestID():
		return NewError(CodeInvalidArgument, "the deletion of an interval must be a delete without if_timestamp and request_id")
	case !span.EndsAfter(span.Start):
		return NewError(CodeInvalidArgument, "the deleted interval [%.64q, %.64q) is empty", span.Start, span.End)
	default:
		return span.Validate()
	}
}

// NewDividedSpanError says that no attempt of a write with IsRangeDelete takes effect,
// because the range of its first key ends within its span, at rangeEnd.
func NewDividedSpanError(rangeEnd []byte) *Error {
	err := NewError(CodeConditionFailed, "a range ends within the deleted interval, at key %.64q", rangeEnd)
	err.Key = rangeEnd
	return err
}

// NewMergedSpanError is NewDividedSpanError after a merge has removed that range end. It has no Key, and a new nonce succeeds.
func NewMergedSpanError() *Error {
	return NewError(CodeConditionFailed, "a range ended within the deleted interval, and has merged since; repeat the deletion")
}
