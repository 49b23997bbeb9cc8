package meta

import "strings"

// slowNodeSuffix is part of the protocol: it marks a refusal for capacity that has CodeUnavailable.
const slowNodeSuffix = ", and is much slower than its peers"

// NewSlowNodeError turns overloaded into an error after which a write tries the next leaseholder.
func NewSlowNodeError(overloaded *Error) *Error {
	return NewError(CodeUnavailable, "%s%s", overloaded.Message, slowNodeSuffix)
}

// IsSlowNodeError reports whether cause is a result of NewSlowNodeError.
func IsSlowNodeError(cause *Error) bool {
	return cause.Code == CodeUnavailable && strings.HasSuffix(cause.Message, slowNodeSuffix)
}
