package system

import (
	"log/slog"
	"testing"
)

func TestSystemLogOfAFormerNodeIDIsAStaleDisk(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	former := c.listFollowers()[0]
	formerLog := former.copyDisk().systemLog
	former.killProcess()
	successor := c.joinNode(former.identity.Region, former.identity.Address)
	_, err := OpenMember(NewConfig(successor.id), MemberDependencies{
		Time: successor.process.member.Time, Log: formerLog, Network: successor, Logger: slog.New(slog.DiscardHandler),
	})
	requireErrorIs(t, err, ErrStaleDisk)
}
