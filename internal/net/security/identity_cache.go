package security

import (
	"strings"
	"sync"
)

// identityCache gives each identity one rate limiter, whether a token, a certificate or a relay presents it, and across reloads.
type identityCache struct {
	// identities has an *identity by each identityKey that has named it.
	identities sync.Map
}

type identityKey struct{ name, fields string }

func newIdentityKey(name string, fields []string) identityKey {
	return identityKey{name, strings.Join(fields, "\x00")}
}

// findIdentity takes authenticated arguments of parseIdentity. If they are invalid, the result has RoleAnonymous.
func (c *identityCache) findIdentity(name string, fields []string) *identity {
	key := newIdentityKey(name, fields)
	found, isKnown := c.identities.Load(key)
	if !isKnown {
		parsed, err := parseIdentity(name, fields)
		if err != nil {
			parsed = &identity{name: name}
		}
		// The fields of a certificate have another order than those of a relay.
		found, _ = c.identities.LoadOrStore(newIdentityKey(name, parsed.encodeFields()), parsed)
		c.identities.Store(key, found)
	}
	return found.(*identity)
}
