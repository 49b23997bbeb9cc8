package security

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Caller is the authenticated sender of a request. A nil *Caller has no limits.
type Caller struct {
	// Name is that of the token or certificate. It is empty without TLS.
	Name string
	Role Role

	// identity may be nil if the caller has no limits.
	identity *identity
	address  fmt.Stringer
	guard    *Guard
	// sampleWeight is the result of LoadSampler.DrawWeight.
	sampleWeight int
}

// LoadSampler estimates the request rates of clients.
type LoadSampler interface {
	// DrawWeight returns the number of requests that the current one stands for, or zero if it is not sampled.
	DrawWeight() int
	AddSample(name []byte, readCount, writeCount int)
}

// NewCaller returns a caller that no Guard has authenticated, so its denials are not logged.
func NewCaller(name string, role Role, limits Limits) (Caller, error) {
	created, err := newIdentity(name, role, limits)
	if err != nil {
		return Caller{}, err
	}
	return created.newCaller(), nil
}

type callerKey struct{}

// AttachTo returns a context for GetCaller. That is ctx itself unless NeedsInspection.
func (c *Caller) AttachTo(ctx context.Context) context.Context {
	if !c.NeedsInspection() {
		return ctx
	}
	return context.WithValue(ctx, callerKey{}, new(*c))
}

// GetCaller returns the caller of a gRPC or HTTP request, or nil if it needs no inspection.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(callerKey{}).(*Caller)
	return caller
}

// NeedsInspection reports whether the caller has limits, or its request is sampled.
func (c *Caller) NeedsInspection() bool { return c.HasLimits() || c != nil && c.sampleWeight > 0 }

// HasLimits reports whether the caller has a scope or a rate.
func (c *Caller) HasLimits() bool {
	return c != nil && c.identity != nil && (c.identity.scope != nil || c.identity.limiter != nil)
}

// GetScope returns nil if the caller may see every key.
func (c *Caller) GetScope() *Scope {
	if !c.HasLimits() {
		return nil
	}
	return c.identity.scope
}

// CheckKeys denies a request with a key outside the caller's scope.
func (c *Caller) CheckKeys(keys ...[]byte) *meta.Error {
	if scope := c.GetScope(); scope != nil {
		for _, key := range keys {
			if !scope.ContainsKey(key) {
				return c.DenyRequest("key %.64q is outside the prefixes of %s, %s", key, c.Name, c.describePrefixes())
			}
		}
	}
	return nil
}

// CheckSpans denies a request with an interval that is not entirely in the caller's scope.
// It does not narrow the interval, because a partial result would look complete.
func (c *Caller) CheckSpans(spans ...meta.Span) *meta.Error {
	if scope := c.GetScope(); scope != nil {
		for _, span := range spans {
			if !scope.ContainsSpan(span) {
				return c.DenyRequest("interval [%.64q, %.64q) is not within the prefixes of %s, %s",
					span.Start, span.End, c.Name, c.describePrefixes())
			}
		}
	}
	return nil
}

// describePrefixes is short, because gRPC sends an error in headers, whose size proxies and clients limit.
func (c *Caller) describePrefixes() string {
	const maxListedCount = 4
	prefixes := c.identity.limits.Prefixes
	if len(prefixes) <= maxListedCount {
		return fmt.Sprintf("%.64q", prefixes)
	}
	return fmt.Sprintf("%.64q and %d more", prefixes[:maxListedCount], len(prefixes)-maxListedCount)
}

// CheckRole denies a request that needs a higher role than the caller's.
func (c *Caller) CheckRole(required Role, operation string) *meta.Error {
	if requestErr := checkRole(c.Role, required); requestErr != nil {
		return c.recordDenial(requestErr, "operation", operation)
	}
	return nil
}

// DenyRequest logs and returns an error with meta.CodePermissionDenied.
func (c *Caller) DenyRequest(format string, arguments ...any) *meta.Error {
	return c.recordDenial(meta.NewError(meta.CodePermissionDenied, format, arguments...))
}

// ChargeRate refuses a request of itemCount keys and intervals while the caller exceeds its rate.
func (c *Caller) ChargeRate(itemCount int) *meta.Error {
	if itemCount == 0 || !c.HasLimits() || c.identity.limiter == nil || c.identity.limiter.tryCharge(itemCount) {
		return nil
	}
	return c.denyRate()
}

// ChargeRange is ChargeRate for one interval that has exactly the keys of a range. A client divides a long interval into such parts,
// so one key of the rate pays for one of them in each range. That is the work of one interval through a gateway.
func (c *Caller) ChargeRange(rangeID meta.RangeID) *meta.Error {
	if !c.HasLimits() || c.identity.limiter == nil || c.identity.limiter.tryChargeRange(rangeID) {
		return nil
	}
	return c.denyRate()
}

func (c *Caller) denyRate() *meta.Error {
	return c.recordDenial(meta.NewOverloadedError(meta.ReasonRate, "%s has exceeded its rate of %d keys per second", c.Name, c.identity.limits.Rate))
}

// CanRead reports whether CheckKeys and ChargeRate would admit a get. It has no effect, so RecordRead must follow the get.
func (c *Caller) CanRead(keys [][]byte) bool {
	if !c.HasLimits() {
		return true
	}
	scope, limiter := c.identity.scope, c.identity.limiter
	isDenied := scope != nil && slices.ContainsFunc(keys, func(key []byte) bool { return !scope.ContainsKey(key) })
	return !isDenied && (limiter == nil || limiter.tryCharge(0))
}

// RecordRead charges a get that CanRead has admitted.
func (c *Caller) RecordRead(keyCount int) {
	if c.HasLimits() && c.identity.limiter != nil {
		c.identity.limiter.forceCharge(keyCount)
	}
	c.RecordLoad(1, 0)
}

// RecordLoad attributes requests to the caller, if it is sampled.
func (c *Caller) RecordLoad(readCount, writeCount int) {
	if c != nil && c.sampleWeight > 0 && readCount+writeCount > 0 {
		name := stripPort(c.getAddress())
		if c.Name != "" {
			name = c.Name + "@" + name
		}
		c.guard.clientLoad.AddSample([]byte(name), c.sampleWeight*readCount, c.sampleWeight*writeCount)
	}
}

func (c *Caller) getAddress() string {
	if c.address == nil {
		return ""
	}
	return c.address.String()
}
