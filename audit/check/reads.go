package check

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	roleFollower    = "follower"
	roleLeaseholder = "leaseholder"
)

// observeSnapshot requires that read returned exactly the versions at its timestamp, in order.
func (m *model) observeSnapshot(result *Result, read *history.Read) {
	var expected []history.Item
	for _, key := range read.Keys {
		v := m.findVersion(key, read.Timestamp)
		item := history.Item{Key: key, Value: v.Value, Timestamp: v.Timestamp}
		if read.Mode == history.ModeExport {
			item.Timestamp = 0
			if actual := findItem(read, key); actual.Value != "" && m.findUnresolved(key, actual.Value, read.End) >= 0 {
				item = actual // No other read revealed this ambiguous put's timestamp.
			}
		}
		if item.Value != "" {
			expected = append(expected, item)
		}
	}
	result.addObservation(slices.Equal(read.Items, expected), read, "expected", expected)
}

func hasServedBy(read *history.Read) bool {
	return read.Mode != history.ModeExport && read.Mode != history.ModeTransact
}

func hasRole(read *history.Read, role string) bool {
	return slices.ContainsFunc(read.ServedBy, func(server history.Server) bool { return server.Role == role })
}

func checkFollowerReads(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if hasRole(read, roleFollower) {
			m.observeSnapshot(result, read)
		}
	}
}

func checkLeaseholderReads(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if hasServedBy(read) && !hasRole(read, roleFollower) {
			m.observeSnapshot(result, read)
		}
	}
}

func checkMultiRangeReads(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if len(read.ServedBy) > 1 {
			m.observeSnapshot(result, read)
		}
	}
}

func checkPages(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if read.Limit == 0 {
			continue
		}
		if len(read.Items) > read.Limit || read.Mode == history.ModeCursor && read.Timestamp != read.Bound {
			result.addObservation(false, read)
		} else {
			m.observeSnapshot(result, read)
		}
	}
}

func checkAcknowledgedWrites(m *model, result *Result) {
	for _, read := range m.successfulReads {
		for _, key := range read.Keys {
			if v := m.findVersion(key, read.Timestamp); v.Write != nil && v.AcknowledgedAt < read.Start && read.Mode != history.ModeExport {
				result.addObservation(findItem(read, key).Value == v.Value, read, "expected", v)
			}
		}
	}
}

// observeRecency requires that read's timestamp includes every version that a client knew of staleness before it started.
// Together with observeSnapshot and checkWriteOrder, that makes timestamp order a linearization of each key.
func (m *model) observeRecency(result *Result, read *history.Read, staleness time.Duration) {
	for _, key := range read.Keys {
		v := m.findNewestKnown(key, read.Start.Add(-staleness))
		result.addObservation(v.Timestamp <= read.Timestamp, read, "missed", v)
	}
}

func checkStrongReads(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if read.Mode == history.ModeStrong && !m.trustsStoppedClock(read) {
			m.observeRecency(result, read, 0)
		}
	}
}

func checkReadOnlyTransactions(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if read.Mode != history.ModeTransact {
			continue
		}
		m.observeSnapshot(result, read)
		for _, key := range read.Keys {
			later := m.versions[key][m.countVersions(key, read.Timestamp):]
			result.addObservation(!slices.ContainsFunc(later, func(v *version) bool { return v.AcknowledgedAt < read.Start }), read, "missed a version of", key)
		}
	}
}

// checkExports requires that an export with --max-staleness succeeds: the recorder runs it only with a bound that is promised.
func checkExports(m *model, result *Result) {
	for i := range m.Reads {
		switch read := &m.Reads[i]; {
		case read.Mode != history.ModeExport:
		case read.Code == history.CodeOK:
			m.observeSnapshot(result, read)
			m.observeRecency(result, read, read.Staleness)
		case read.Staleness > 0:
			result.addObservation(false, read)
		}
	}
}

func (m *model) isOnRoute(read *history.Read, server history.Server) bool {
	index := slices.IndexFunc(m.Nodes, func(node history.Node) bool { return slices.Contains(node.IDs, server.NodeID) })
	if index < 0 || m.Nodes[index].Region != server.Region {
		return false
	}
	// A strong read of several ranges takes two rounds, and a node can lose its lease between them.
	isSingleRound := read.Limit == 0 && len(read.ServedBy) == 1
	needsLeaseholder := read.Route == history.RouteLeaseholder || read.Mode == history.ModeStrong && isSingleRound
	if server.Role != roleLeaseholder && (needsLeaseholder || server.Role != roleFollower) {
		return false
	}
	switch read.Route {
	case history.RouteLocal:
		return history.NodeIndex(index) == read.Gateway
	case history.RouteNearestOnly:
		return server.Region == m.Nodes[read.Gateway].Region
	}
	return true
}

func checkRoutes(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if hasServedBy(read) {
			isOffRoute := slices.ContainsFunc(read.ServedBy, func(server history.Server) bool { return !m.isOnRoute(read, server) })
			result.addObservation(len(read.ServedBy) > 0 && !isOffRoute, read)
		}
	}
}
