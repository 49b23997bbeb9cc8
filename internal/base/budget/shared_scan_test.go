package budget

import "testing"

func TestConcurrentScansOfOneRequestLeaveNoCount(t *testing.T) {
	pool := &Pool{}
	reservation := &Reservation{share: &Share{pool: pool}}
	reservation.BeginRead(ReplyToScan)
	reservation.BeginRead(ReplyToScan)
	reservation.EndRead(ReplyToScan, 0, 0)
	reservation.EndRead(ReplyToScan, 0, 0)
	if scanCount := pool.scanCount.Load(); scanCount != 0 {
		t.Errorf("the pool counts %d scans, expected 0", scanCount)
	}
}
