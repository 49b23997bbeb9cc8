package system

import "fmt"

// DescribeTerm returns a text that changes whenever this member learns of another leadership. It is safe for concurrent use.
func (m *Member) DescribeTerm() string {
	return fmt.Sprintf("%d.%d", m.publishedTerm.Load(), m.GetLeader())
}
