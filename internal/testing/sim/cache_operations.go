package sim

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// warmCache does one step of what a server does for a restarted node, whose replicas may change meanwhile.
func warmCache(s *simulation, key oracle.KeyIndex) {
	p := s.drawMachine().getRunningProcess()
	if p == nil {
		return
	}
	data, keys := p.getStore().GetData(), [][]byte{key.GetKey()}
	for entries := range data.GetCache().ListWorkingSet() {
		for _, entry := range entries {
			if !entry.IsRun {
				keys = append(keys, bytes.Clone(entry.Key))
			}
		}
	}
	loadRows := drawElement(s.random,
		func() error { return data.RestoreRows(keys[:min(len(keys), s.parameters.keyCount)]) },
		func() error { return data.RestoreRun(key.GetKey()) },
		func() error { _, _, err := data.LoadRun(meta.Span{}); return err })
	s.tracef("%v: warms its cache", p.machine)
	p.runSuspendable(func() {
		err := loadRows()
		oracle.Require(err == nil || p.machine.process != p, "%v cannot warm its cache: %v", p.machine, err)
	})
}

// resizeCache does what a server does when its heap grows or shrinks.
func resizeCache(s *simulation, _ oracle.KeyIndex) {
	if p := s.drawMachine().getRunningProcess(); p != nil {
		cache := p.getStore().GetData().GetCache()
		cache.SetLimit(s.random.Int64N(s.parameters.node.Store.CacheBytes))
		if !s.isReadSuspended {
			err := cache.CheckInvariants()
			oracle.Require(err == nil, "the cache of %v: %v", p.machine, err)
		}
	}
}
