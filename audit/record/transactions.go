package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const transactionWorkerCount = 6

var (
	accountKeys, dutyKeys, slotKeys = listLedgerKeys("account", 8), listLedgerKeys("duty", 2), listLedgerKeys("slot", 10)
	ledgerKeys                      = slices.Concat(accountKeys, dutyKeys, slotKeys)
	// The last split key follows the ledger, so that its ranges hold no other keys.
	ledgerSplitKeys = []string{accountKeys[2], accountKeys[5], dutyKeys[1], slotKeys[5], "ledger0"}
)

func listLedgerKeys(name string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%s/%d", history.LedgerPrefix, name, index))
	}
	return keys
}

// getInterval returns the bounds of an interval that holds the sorted keys.
func getInterval(keys []string) (start, end string) { return keys[0], keys[len(keys)-1] + "~" }

// prepareLedger splits the ledger's ranges, and records its state.
func (r *recorder) prepareLedger() error {
	for _, key := range ledgerSplitKeys {
		if _, err := r.sendControl(0, "/v1/admin/split", jsonObject{"key": key}); err != nil {
			return err
		}
	}
	initial := r.readLedger(selectHTTP(0), history.Read{Keys: ledgerKeys, Route: history.RouteNearest, Mode: history.ModeStrong})
	r.updateHistory(func(h *history.History) { h.Ledger.Initial = initial })
	return convertToError(initial.Call, "a strong read of the ledger")
}

// readLedger sends read as a get or, if it has a Limit, as a scan. It does not record it.
func (r *recorder) readLedger(to target, read history.Read) history.Read {
	var result page
	start := r.getNow()
	if request := (scanRequest{first: read}); read.Limit > 0 {
		request.start, request.end = getInterval(read.Keys)
		result = r.endpoints[to].scanPage(request)
	} else {
		result = r.endpoints[to].getKeys(&read)
	}
	read.Call, read.Items, read.ServedBy = r.completeCall(result.Call, to, start), result.items, result.servedBy
	return read
}

// runTransactions runs transactions and scans of the ledger, and moves its leases.
func (r *recorder) runTransactions(ctx context.Context, seeds *rand.Rand) {
	var group sync.WaitGroup
	for range transactionWorkerCount {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		group.Go(func() {
			for ; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 0, 100*time.Millisecond)) {
				r.runTransaction(ctx, random)
				chooseElement(random, r.scanLedger, r.aggregateLedger)(random)
				if random.IntN(20) == 0 {
					r.administrationMutex.Lock()
					r.transferRandomly(random, r.chooseNode(random), chooseElement(random, ledgerKeys...))
					r.administrationMutex.Unlock()
				}
			}
		})
	}
	group.Wait()
}

func (r *recorder) scanLedger(random *rand.Rand) {
	read := r.chooseRead(random, ledgerKeys...)
	read.Limit = MaxKeyCount
	if read = r.readLedger(r.chooseTarget(random), read); read.Code == history.CodeOK {
		r.updateHistory(func(h *history.History) { h.Ledger.Scans = append(h.Ledger.Scans, read) })
	}
}

// runTransaction repeats an ambiguous commit until it is settled, and sometimes a settled one.
func (r *recorder) runTransaction(ctx context.Context, random *rand.Rand) {
	transaction := history.Transaction{Kind: chooseElement(random, history.KindTransfer, history.KindWriteSkew, history.KindPhantom, history.KindAddition)}
	read := history.Read{Keys: dutyKeys, Route: history.RouteNearest, Mode: history.ModeStrong}
	switch order := random.Perm(len(accountKeys)); transaction.Kind {
	case history.KindTransfer, history.KindAddition:
		read.Keys = []string{accountKeys[order[0]], accountKeys[order[1]]}
	case history.KindPhantom:
		read.Keys, read.Limit = slotKeys, MaxKeyCount
	}
	if transaction.Snapshot = r.readLedger(r.chooseTarget(random), read); transaction.Snapshot.Code != history.CodeOK {
		return
	}
	transaction.Writes = chooseLedgerWrites(random, &transaction)
	requestID := strconv.FormatUint(random.Uint64(), 36)
	sendCommit := func() history.Call {
		to, start := r.chooseTarget(random), r.getNow()
		transaction.Calls = append(transaction.Calls, r.completeCall(r.endpoints[to].sendCommit(&transaction, requestID), to, start))
		return transaction.Calls[len(transaction.Calls)-1]
	}
	if call := sendCommit(); call.IsAmbiguous() {
		for ; !isSettled(call) && ctx.Err() == nil; call = sendCommit() {
			sleepFor(ctx, chooseDuration(random, 0, time.Second))
		}
	} else if isSettled(call) && random.IntN(4) == 0 {
		sendCommit()
	}
	r.updateHistory(func(h *history.History) { h.Ledger.Transactions = append(h.Ledger.Transactions, transaction) })
}

// chooseLedgerWrites moves an amount between the accounts of a transfer or an addition. Otherwise it adds or removes one of the keys that were read.
func chooseLedgerWrites(random *rand.Rand, transaction *history.Transaction) (writes []history.Item) {
	values := map[string]string{}
	for _, item := range transaction.Snapshot.Items {
		values[item.Key] = item.Value
	}
	if transaction.Kind == history.KindAddition {
		clear(values)
	} else if transaction.Kind != history.KindTransfer {
		write := history.Item{Key: chooseElement(random, transaction.Snapshot.Keys...)}
		if values[write.Key] == "" {
			write.Value = strconv.FormatUint(random.Uint64(), 36)
		}
		return []history.Item{write}
	}
	change := 1 + random.IntN(1000)
	for _, key := range transaction.Snapshot.Keys {
		balance, _ := strconv.Atoi(values[key]) // An absent account is zero.
		writes, change = append(writes, history.Item{Key: key, Value: strconv.Itoa(balance + change)}), -change
	}
	return writes
}
