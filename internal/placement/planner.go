package placement

import "github.com/tidemark-db/tidemark/internal/meta"

// Plan returns all the orders that should be in flight now, at most one per range: those of
// inFlight that are unfinished and still valid, followed by new ones. It modifies no argument.
//
// The caller passes the result back as inFlight, a few times a second. It sends each new order to
// the range's leaseholder, and repeats it while Plan returns it. nodes lists every node record.
func Plan(index *RangeIndex, nodes []Node, inFlight []meta.Order) []meta.Order {
	return nil
}
