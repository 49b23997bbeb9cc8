package history

import (
	"fmt"
	"slices"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (m *storeMachine) drawChangeQuery(t *rapid.T) meta.ChangeQuery {
	after := rapid.Int64Range(int64(max(m.thresholds[0], m.thresholds[1])), int64(m.now)).Draw(t, "after")
	return meta.ChangeQuery{
		Span: drawSpan(t), After: hlc.Timestamp(after), Through: m.now + 50 - hlc.Timestamp(rapid.Int64Range(0, int64(m.now)+50-after).Draw(t, "omitted")),
		MaxBytes: rapid.SampledFrom([]int{1, 300, 1 << 20}).Draw(t, "maxBytes"),
	}
}

// checkChanges requires that the pages of a query list each key's versions once, from the oldest to the newest.
func (m *storeMachine) checkChanges(t *rapid.T) {
	query, actual := m.drawChangeQuery(t), map[string][]Version{}
	query.MayOmitAbsentKeys = rapid.Bool().Draw(t, "mayOmitAbsentKeys")
	for isLast := false; !isLast; {
		page, err := m.store.GetReader().ReadChanges(query)
		testkit.RequireNoError(t, err)
		for _, change := range page.Changes {
			v := Version{change.Timestamp, change.Value, change.ExpiresAt, change.Kind != meta.ChangePut}
			if change.Kind != meta.ChangeDeleteRange {
				actual[string(change.Key)] = append(actual[string(change.Key)], v)
				continue
			}
			for key, versions := range m.committed.versions {
				if change.GetDeletedSpan().ContainsKey([]byte(key)) && versions[0].Timestamp < v.Timestamp {
					actual[key] = append(actual[key], v)
				}
			}
		}
		query.Position, isLast = page.Next, page.IsLast
	}
	expected := map[string][]Version{}
	for key, versions := range m.committed.versions {
		for _, v := range versions {
			if query.Span.ContainsKey([]byte(key)) && query.After < v.Timestamp && v.Timestamp <= query.Through {
				expected[key] = append(expected[key], v)
			}
		}
	}
	if query.MayOmitAbsentKeys {
		rows := m.committed.listRows(query.Span, query.After)
		for key, versions := range expected {
			if rows[key] == 0 && len(actual[key]) == 0 && !slices.ContainsFunc(versions, func(v Version) bool { return !v.IsTombstone }) {
				delete(expected, key)
			}
		}
	}
	requireEqual(t, fmt.Sprint(actual), fmt.Sprint(expected))
}

func (m *storeMachine) checkExpirations(t *rapid.T) {
	query, actual, expected := m.drawChangeQuery(t), map[string]bool{}, map[string]bool{}
	testkit.RequireNoError(t, m.store.GetReader().VisitExpiryCandidates(query.Span, query.After, query.Through, func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp {
		selected, err := m.store.GetReader().SelectExpirations([]meta.Change{{Key: key, Timestamp: expiresAt}})
		if testkit.RequireNoError(t, err); len(selected) > 0 {
			actual[fmt.Sprintf("%q %d", key, expiresAt)] = true
		}
		return query.Through
	}))
	for key, versions := range m.committed.versions {
		for index, v := range versions {
			isReplaced := slices.ContainsFunc(versions[index+1:], func(newer Version) bool { return newer.Timestamp < v.ExpiresAt })
			if query.Span.ContainsKey([]byte(key)) && query.After < v.ExpiresAt && v.ExpiresAt <= query.Through && !isReplaced {
				expected[fmt.Sprintf("%q %d", key, v.ExpiresAt)] = true
			}
		}
	}
	requireEqual(t, fmt.Sprint(actual), fmt.Sprint(expected))
}
