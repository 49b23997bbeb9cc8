package memory

import "testing"

func TestDescriptorPlanLeavesAQuarterToPeersAndLogs(t *testing.T) {
	for descriptorCount := 256; descriptorCount <= 1<<20; descriptorCount *= 2 {
		plan := NewDescriptorPlan(descriptorCount, 1<<40)
		plannedCount := plan.EngineFileCount + plan.Connections.SlotCount + plan.Connections.SpareCount
		if plannedCount > descriptorCount*3/4 || plan.Connections.SlotCount < descriptorCount/4 {
			t.Errorf("%+v takes %d of %d descriptors", plan, plannedCount, descriptorCount)
		}
	}
}
