package member

import (
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestSystemLogOfAFormerNodeIDIsAStaleDisk(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	former := c.listFollowers()[0]
	formerLog := former.copyDisk().systemLog
	former.killProcess()
	successor := c.joinNode(former.identity.Region, former.identity.Address)
	_, err := Open(system.NewConfig(successor.id), Dependencies{
		Time: successor.process.member.Time, Log: formerLog, Network: successor, Logger: slog.New(slog.DiscardHandler),
	})
	requireErrorIs(t, err, system.ErrStaleDisk)
}
