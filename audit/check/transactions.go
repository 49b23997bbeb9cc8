package check

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/audit/history"
)

// ledgerModel has the versions that the acknowledged transactions have written.
type ledgerModel struct {
	model
	// knownThrough is the lowest snapshot of a transaction with an unknown outcome, which can commit only above it.
	knownThrough history.Timestamp
}

func getTransactionOutcome(transaction *history.Transaction) (outcome, history.Call) {
	return getOutcome(&history.Write{Calls: transaction.Calls})
}

func buildLedgerModel(ledger *history.Ledger) *ledgerModel {
	m := &ledgerModel{model{versions: map[string][]*version{}, puts: map[keyValue]*version{}}, math.MaxInt64}
	for _, item := range ledger.Initial.Items {
		m.addVersion(item.Key, &version{Timestamp: item.Timestamp, Value: item.Value})
	}
	// An addition depends on the versions below it.
	transactions := slices.SortedFunc(slices.Values(ledger.Transactions), func(a, b history.Transaction) int {
		_, first := getTransactionOutcome(&a)
		_, second := getTransactionOutcome(&b)
		return cmp.Compare(first.Timestamp, second.Timestamp)
	})
	for _, transaction := range transactions {
		switch result, call := getTransactionOutcome(&transaction); result {
		case outcomeAcknowledged:
			for _, write := range transaction.Writes {
				if transaction.Kind == history.KindAddition {
					previous := history.Item{Value: m.findVersion(write.Key, call.Timestamp).Value}
					write.Value = strconv.FormatInt(previous.ParseInteger()+write.ParseInteger(), 10)
				}
				m.addVersion(write.Key, &version{Timestamp: call.Timestamp, Value: write.Value, KnownAt: call.End})
			}
		case outcomeUnknown:
			m.knownThrough = min(m.knownThrough, transaction.Snapshot.Timestamp)
		}
	}
	return m
}

// listItems returns the rows of keys at timestamp. For those in ownWrites, it returns the rows just below it.
func (m *ledgerModel) listItems(keys []string, timestamp history.Timestamp, ownWrites []history.Item) (items []history.Item) {
	for _, key := range keys {
		v := m.findVersion(key, timestamp)
		if slices.ContainsFunc(ownWrites, func(write history.Item) bool { return write.Key == key }) {
			v = m.findVersion(key, timestamp-1)
		}
		if v.Value != "" {
			items = append(items, history.Item{Key: key, Value: v.Value, Timestamp: v.Timestamp})
		}
	}
	return items
}

func (m *ledgerModel) isStaleStrongRead(read *history.Read) bool {
	return read.Mode == history.ModeStrong && !read.TrustsLease && slices.ContainsFunc(read.Keys, func(key string) bool {
		return m.findNewestKnown(key, read.Start).Timestamp > read.Timestamp
	})
}

// checkAggregates computes the groups from the committed transactions. Where an outcome is unknown, it checks only their total.
func checkAggregates(m *model, result *Result) {
	ledger := buildLedgerModel(&m.Ledger)
	for _, aggregate := range m.Ledger.Aggregates {
		var total int64
		for _, group := range aggregate.Groups {
			total += group.Sum
		}
		expected := aggregate.Groups
		if aggregate.Timestamp >= m.Ledger.Initial.Timestamp && aggregate.Timestamp <= ledger.knownThrough {
			expected = computeGroups(ledger.listItems(aggregate.Keys, aggregate.Timestamp, nil), aggregate.GroupSegments)
		}
		isValid := total == 0 && slices.Equal(aggregate.Groups, expected) && !ledger.isStaleStrongRead(&aggregate.Read)
		result.addObservation(isValid, aggregate, "expected", expected)
	}
}

func computeGroups(items []history.Item, segmentCount int) (groups []history.Group) {
	for _, item := range items {
		key, value := strings.Join(strings.Split(item.Key, "/")[:segmentCount], "/"), item.ParseInteger()
		if len(groups) == 0 || groups[len(groups)-1].Key != key {
			groups = append(groups, history.Group{Key: key, Min: value, Max: value})
		}
		g := &groups[len(groups)-1]
		g.Count, g.Sum, g.Min, g.Max = g.Count+1, g.Sum+value, min(g.Min, value), max(g.Max, value)
	}
	return groups
}

// checkAdditions requires that an addition conflicts with nothing, and commits above what preceded it. The checks of the reads verify its effect.
func checkAdditions(m *model, result *Result) {
	ledger := buildLedgerModel(&m.Ledger)
	for _, transaction := range m.Ledger.Transactions {
		if transaction.Kind != history.KindAddition {
			continue
		}
		outcome, call := getTransactionOutcome(&transaction)
		hasConflict := slices.ContainsFunc(transaction.Calls, func(c history.Call) bool { return c.Code == history.CodeConditionFailed })
		isReordered := outcome == outcomeAcknowledged && slices.ContainsFunc(transaction.Writes, func(write history.Item) bool {
			return ledger.findNewestKnown(write.Key, transaction.Calls[0].Start).Timestamp >= call.Timestamp
		})
		result.addObservation(!hasConflict && !isReordered, transaction)
	}
}

// checkAtomicVisibility compares each scan with the committed transactions. A strong scan must have all that preceded it.
func checkAtomicVisibility(m *model, result *Result) {
	ledger := buildLedgerModel(&m.Ledger)
	for _, scan := range m.Ledger.Scans {
		if scan.Timestamp < m.Ledger.Initial.Timestamp || scan.Timestamp > ledger.knownThrough {
			continue
		}
		expected := ledger.listItems(scan.Keys, scan.Timestamp, nil)
		isStale := ledger.isStaleStrongRead(&scan)
		result.addObservation(slices.Equal(scan.Items, expected) && !isStale, scan, "expected", expected, "misses an acknowledged commit", isStale)
	}
}

// checkBalances needs no outcomes, so it also covers the transactions that a recovery has decided.
func checkBalances(m *model, result *Result) {
	for _, scan := range append(slices.Clip(m.Ledger.Scans), m.Ledger.Initial) {
		sum, isValid := 0, true
		for _, item := range scan.Items {
			if strings.HasPrefix(item.Key, history.AccountPrefix) {
				balance, err := strconv.Atoi(item.Value)
				sum, isValid = sum+balance, isValid && err == nil
			}
		}
		if len(scan.Items) > 0 {
			result.addObservation(isValid && sum == 0, scan)
		}
	}
}

// newSerializabilityCheck requires that what each committed transaction of kind has read is still true at its commit timestamp.
func newSerializabilityCheck(kind history.TransactionKind) func(*model, *Result) {
	return func(m *model, result *Result) {
		ledger := buildLedgerModel(&m.Ledger)
		for _, transaction := range m.Ledger.Transactions {
			outcome, call := getTransactionOutcome(&transaction)
			if transaction.Kind == kind && outcome == outcomeAcknowledged && call.Timestamp <= ledger.knownThrough {
				actual := ledger.listItems(transaction.Snapshot.Keys, call.Timestamp, transaction.Writes)
				isValid := call.Timestamp > transaction.Snapshot.Timestamp && slices.Equal(transaction.Snapshot.Items, actual)
				result.addObservation(isValid, transaction, "the rows at its commit were", actual)
			}
		}
	}
}

// checkRepeatedCommits requires one result of all calls that have settled a transaction.
func checkRepeatedCommits(m *model, result *Result) {
	for _, transaction := range m.Ledger.Transactions {
		settled := slices.DeleteFunc(slices.Clone(transaction.Calls), func(call history.Call) bool {
			return call.Code != history.CodeOK && call.Code != history.CodeConditionFailed
		})
		for i := 1; i < len(settled); i++ {
			result.addObservation(settled[i].Code == settled[0].Code && settled[i].Timestamp == settled[0].Timestamp, transaction)
		}
	}
}
