package history

// The ledger's keys are written only by transactions. The values of the accounts sum to zero.
const (
	LedgerPrefix  = "ledger/"
	AccountPrefix = LedgerPrefix + "account/"
)

// TransactionKind names the anomaly that a transaction would show.
type TransactionKind string

// The kinds of transaction.
const (
	KindTransfer  TransactionKind = "transfer"   // Reads and writes two accounts.
	KindWriteSkew TransactionKind = "write skew" // Reads two keys, and writes one.
	KindAddition  TransactionKind = "addition"   // Adds the values of its writes to two accounts. Its commit omits the snapshot.
	KindPhantom   TransactionKind = "phantom"    // Scans an interval, and adds or removes a key in it.
)

// Transaction is a commit whose writes depend on Snapshot. Its calls share one request_id.
type Transaction struct {
	Kind     TransactionKind
	Snapshot Read
	Writes   []Item // Without timestamps. An empty value is a delete.
	Calls    []Call
}

// Ledger is the record of the transactions.
type Ledger struct {
	Initial      Read // A strong read of all keys, before the first transaction.
	Transactions []Transaction
	Scans        []Read // Successful reads of all keys.
	Aggregates   []Aggregate
}

// Group is an element of the reply to an aggregate.
type Group struct {
	Key                  string
	Count, Sum, Min, Max int64
}

// Aggregate is a successful aggregate of the values of Keys, which are all accounts. It has no items.
type Aggregate struct {
	Read
	GroupSegments int
	Groups        []Group
}
