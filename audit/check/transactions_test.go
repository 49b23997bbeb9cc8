package check

import "github.com/tidemark-db/tidemark/audit/history"

const firstAccount, secondAccount = history.AccountPrefix + "0", history.AccountPrefix + "1"

// createLedger has one transaction of each kind, which read at 1000 and commit at 1200. The addition follows at 2550.
func createLedger() history.Ledger {
	createTransaction := func(kind history.TransactionKind, keys []string, writes ...history.Item) history.Transaction {
		snapshot := history.Read{Call: createCall(950, 1000), Keys: keys}
		return history.Transaction{Kind: kind, Snapshot: snapshot, Writes: writes, Calls: []history.Call{createCall(1150, 1200), createCall(1500, 1200)}}
	}
	return history.Ledger{
		Transactions: []history.Transaction{
			createTransaction(history.KindTransfer, []string{firstAccount, secondAccount},
				history.Item{Key: firstAccount, Value: "-5"}, history.Item{Key: secondAccount, Value: "5"}),
			createTransaction(history.KindWriteSkew, []string{"duty/0", "duty/1"}, history.Item{Key: "duty/0", Value: "x"}),
			createTransaction(history.KindPhantom, []string{"slot/0", "slot/1"}, history.Item{Key: "slot/0", Value: "x"}),
			{
				Kind: history.KindAddition, Calls: []history.Call{createCall(2500, 2550)},
				Writes: []history.Item{{Key: firstAccount, Value: "-2"}, {Key: secondAccount, Value: "2"}},
			},
		},
		Scans: []history.Read{{
			Call: createCall(2000, 2050), Mode: history.ModeStrong, Keys: []string{firstAccount, secondAccount},
			Items: []history.Item{createItem(firstAccount, "-5", 1200), createItem(secondAccount, "5", 1200)},
		}},
		Aggregates: []history.Aggregate{{
			Read:          history.Read{Call: createCall(3000, 3050), Mode: history.ModeStrong, Keys: []string{firstAccount, secondAccount}},
			GroupSegments: 2, Groups: []history.Group{{Key: "ledger/account", Count: 2, Min: -7, Max: 7}},
		}},
	}
}

// newConcurrentCommit returns an edit that writes key between the reads and the commits of createLedger.
func newConcurrentCommit(key string) func(*record) {
	return func(h *record) {
		commit := history.Transaction{Writes: []history.Item{{Key: key, Value: "0"}}, Calls: []history.Call{createCall(1050, 1100)}}
		h.Ledger.Transactions = append(h.Ledger.Transactions, commit)
	}
}
