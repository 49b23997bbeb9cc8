package memory

import "testing"

// The ballast has the size of GetCheckpointSpaceBytes. A node whose checkpoint exceeds it cannot free a full disk.
func TestCheckpointSpaceCoversTheExtendedWriteBuffer(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		budgetBytes                                int64
		diskBytes, reservedBytes                   uint64
		expectedExtensionBytes, expectedSpaceBytes int64
	}{
		"lowest budget":  {MinBudgetBytes, 100 * gibibyte, gibibyte, 0, 8 * mebibyte},
		"default budget": {2 * gibibyte, 100 * gibibyte, gibibyte, 128 * mebibyte, 256 * mebibyte},
		"small disk":     {3 * gibibyte, 2 * gibibyte, 512 * mebibyte, 64 * mebibyte, 256 * mebibyte},
		"tiny disk":      {3 * gibibyte, gibibyte, 256 * mebibyte, 0, 192 * mebibyte},
		"largest buffer": {64 * gibibyte, 1000 * gibibyte, 10 * gibibyte, 0, 2 * gibibyte},
	} {
		plan := NewPlan(test.budgetBytes).FitToDisk(test.diskBytes, test.reservedBytes)
		if plan.LoadExtensionBytes != test.expectedExtensionBytes || plan.GetCheckpointSpaceBytes() != test.expectedSpaceBytes {
			t.Errorf("%s: LoadExtensionBytes is %d and GetCheckpointSpaceBytes is %d, expected %d and %d",
				name, plan.LoadExtensionBytes, plan.GetCheckpointSpaceBytes(), test.expectedExtensionBytes, test.expectedSpaceBytes)
		}
	}
}
