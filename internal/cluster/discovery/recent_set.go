package discovery

import "time"

const (
	// recentDuration is much longer than the period at which nodes repeat their calls.
	recentDuration = 30 * time.Second
	maxRecentCount = 10_000
)

// recentSet holds the values that were added within recentDuration. The zero value is empty.
type recentSet[Key comparable, Value any] struct {
	entries map[Key]recentEntry[Value]
}

type recentEntry[Value any] struct {
	value   Value
	addTime time.Time
}

func (s *recentSet[Key, Value]) addValue(key Key, value Value) {
	if s.entries == nil || len(s.entries) >= maxRecentCount {
		s.entries = make(map[Key]recentEntry[Value])
	}
	s.entries[key] = recentEntry[Value]{value, time.Now()}
}

func (s *recentSet[Key, Value]) listValues() (values []Value) {
	for key, entry := range s.entries {
		if time.Since(entry.addTime) > recentDuration {
			delete(s.entries, key)
		} else {
			values = append(values, entry.value)
		}
	}
	return values
}
