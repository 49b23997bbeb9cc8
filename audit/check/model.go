package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/audit/history"
)

const never = history.Instant(math.MaxInt64)

type outcome int

const (
	outcomeRefused outcome = iota
	outcomeUnknown
	outcomeAcknowledged
)

// version is a write that is known to have committed.
type version struct {
	Timestamp history.Timestamp
	Value     string         // Empty for a delete.
	Write     *history.Write // Nil for initial data.
	// IsInferred marks an unacknowledged delete. Timestamp is then the lowest at which the key was seen absent.
	IsInferred     bool
	AcknowledgedAt history.Instant
	KnownAt        history.Instant // When a client first learned of it, by an acknowledgement or a read.
}

type keyValue struct{ key, value string }

// model is the committed history of each key, as far as clients could see it.
type model struct {
	*history.History
	successfulReads []*history.Read       // In order of End.
	versions        map[string][]*version // In timestamp order.
	puts            map[keyValue]*version
	// unresolved has the ambiguous writes that no version accounts for, in order of their start.
	unresolved map[string][]*history.Write
}

// getOutcome returns what the client knows about write, and the first call that acknowledged it.
func getOutcome(write *history.Write) (outcome, history.Call) {
	result := outcomeRefused
	for _, call := range write.Calls {
		switch {
		case call.Code == history.CodeOK:
			return outcomeAcknowledged, call
		case call.Code == history.CodeConditionFailed:
			return outcomeRefused, history.Call{} // It also settles the earlier calls.
		case call.IsAmbiguous():
			result = outcomeUnknown
		}
	}
	return result, history.Call{}
}

func buildModel(record *history.History) *model {
	m := &model{
		History: record, versions: map[string][]*version{}, puts: map[keyValue]*version{},
		unresolved: map[string][]*history.Write{},
	}
	for _, item := range record.Initial {
		m.addVersion(item.Key, &version{Timestamp: item.Timestamp, Value: item.Value})
	}
	for i := range record.Writes {
		write := &record.Writes[i]
		switch result, call := getOutcome(write); result {
		case outcomeAcknowledged:
			m.addVersion(write.Key, &version{
				Timestamp: call.Timestamp, Value: write.Value, Write: write, AcknowledgedAt: call.End, KnownAt: call.End,
			})
		case outcomeUnknown:
			m.unresolved[write.Key] = append(m.unresolved[write.Key], write)
		}
	}
	for _, writes := range m.unresolved {
		slices.SortFunc(writes, func(a, b *history.Write) int { return cmp.Compare(a.Calls[0].Start, b.Calls[0].Start) })
	}
	for i := range record.Reads {
		if record.Reads[i].Code == history.CodeOK {
			m.successfulReads = append(m.successfulReads, &record.Reads[i])
		}
	}
	slices.SortFunc(m.successfulReads, func(a, b *history.Read) int { return cmp.Compare(a.End, b.End) })
	m.resolvePuts()
	m.resolveDeletes()
	for _, read := range m.successfulReads {
		for _, key := range read.Keys {
			if v := m.findVersion(key, read.Timestamp); v.Value == findItem(read, key).Value {
				v.KnownAt = min(v.KnownAt, read.End)
			}
		}
	}
	return m
}

func (m *model) addVersion(key string, v *version) {
	m.versions[key] = slices.Insert(m.versions[key], m.countVersions(key, v.Timestamp), v)
	if v.Value != "" {
		m.puts[keyValue{key, v.Value}] = v
	}
}

// countVersions returns the number of key's versions at or below timestamp.
func (m *model) countVersions(key string, timestamp history.Timestamp) int {
	versions := m.versions[key]
	return sort.Search(len(versions), func(i int) bool { return versions[i].Timestamp > timestamp })
}

// findVersion returns what a read of key at timestamp must see. Before the first version, that has no value.
func (m *model) findVersion(key string, timestamp history.Timestamp) *version {
	if count := m.countVersions(key, timestamp); count > 0 {
		return m.versions[key][count-1]
	}
	return &version{}
}

// findNewestKnown returns the highest version of key that a client knew of before instant.
func (m *model) findNewestKnown(key string, instant history.Instant) *version {
	for _, v := range slices.Backward(m.versions[key]) {
		if v.KnownAt < instant {
			return v
		}
	}
	return &version{}
}

// findUnresolved returns the index of the first unresolved write of value that started before instant, or -1.
func (m *model) findUnresolved(key, value string, instant history.Instant) int {
	return slices.IndexFunc(m.unresolved[key], func(write *history.Write) bool {
		return write.Value == value && write.Calls[0].Start < instant
	})
}

// resolveWrite turns an ambiguous write into a version, if one explains seeing item at seenAt.
func (m *model) resolveWrite(item history.Item, seenAt history.Instant) {
	index := m.findUnresolved(item.Key, item.Value, seenAt)
	if index < 0 {
		return
	}
	m.addVersion(item.Key, &version{
		Timestamp: item.Timestamp, Value: item.Value, Write: m.unresolved[item.Key][index], IsInferred: item.Value == "",
		AcknowledgedAt: never, KnownAt: never,
	})
	m.unresolved[item.Key] = slices.Delete(m.unresolved[item.Key], index, index+1)
}

func (m *model) resolvePuts() {
	for _, read := range m.successfulReads {
		for _, item := range read.Items {
			if read.Mode != history.ModeExport {
				m.resolveWrite(item, read.End)
			}
		}
	}
}

// resolveDeletes lets each ambiguous delete explain the disappearance of at most one version.
func (m *model) resolveDeletes() {
	type absence struct {
		history.Item
		seenAt history.Instant
	}
	var absences []absence
	for _, read := range m.successfulReads {
		for _, key := range read.Keys {
			if findItem(read, key).Value == "" {
				absences = append(absences, absence{history.Item{Key: key, Timestamp: read.Timestamp}, read.End})
			}
		}
	}
	for key, versions := range m.versions {
		for _, v := range versions {
			if v.Write != nil && v.Write.IfTimestamp != nil && *v.Write.IfTimestamp == 0 {
				absences = append(absences, absence{history.Item{Key: key, Timestamp: v.Timestamp - 1}, v.AcknowledgedAt})
			}
		}
	}
	slices.SortFunc(absences, func(a, b absence) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, a := range absences {
		if v := m.findVersion(a.Key, a.Timestamp); v.Value != "" && v.Timestamp < a.Timestamp {
			m.resolveWrite(a.Item, a.seenAt)
		}
	}
}

// listCommits returns the versions that the history's writes made and whose commit timestamps are known.
func (m *model) listCommits() (commits []*version) {
	for _, item := range m.Initial {
		for _, v := range m.versions[item.Key] {
			if v.Write != nil && !v.IsInferred {
				commits = append(commits, v)
			}
		}
	}
	return commits
}

// findItem returns read's item for key, or the zero Item if the key was absent.
func findItem(read *history.Read, key string) history.Item {
	for _, item := range read.Items {
		if item.Key == key {
			return item
		}
	}
	return history.Item{}
}
