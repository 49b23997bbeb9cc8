package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRestoreFromAllCopiesOmitsAWriteThatOnlyOneHas(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, restoreCopiesWithARefusedWrite(t, 3, (*scenario).copyBesideAnIsolatedPut))
}

func TestRestoreOfTwoVotersOmitsAWriteThatOnlyOneHas(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, restoreCopiesWithARefusedWrite(t, 2, (*scenario).copyBesideAnUnsyncedPut))
}

func TestRestoreFromCopiesOfDifferentTermsOmitsAWriteThatOnlyOneHas(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, restoreCopiesWithARefusedWrite(t, 3, func(s *scenario) (*writer, diskCopies) {
		copies := s.cloneAllDisks()
		s.holder.restartAfter(10 * time.Second)
		s.runFor(10 * time.Second)
		s.requireProgress()
		s.holder = s.getLeaseholder(0)
		put, laterCopies := s.copyBesideAnIsolatedPut()
		copies[s.holder] = laterCopies[s.holder]
		return put, copies
	}))
}

// The copies lack the commit indexes that are not synced yet.
func TestRestoreKeepsAWriteThatWasAcknowledgedJustBeforeTheCopies(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{2, 3} {
		runScenario(t, newParameters(machineCount), func(s *scenario) {
			put := s.startPut(s.holder, 1)
			s.requireEvent(5*time.Second, "an acknowledgement", func() bool { return put.acknowledgedAt != 0 })
			copies := s.cloneAllDisks()
			for _, copied := range copies {
				copied.storeLog.TruncateUnsynced(0)
			}
			s.restoreCopies(copies)
			oracle.Require(put.call.IsInHistory(), "the restore of %d nodes lacks the acknowledged put", machineCount)
		})
	}
}

type diskCopies map[*machine]*disk

// cloneAllDisks includes the log records that are not synced yet.
func (s *scenario) cloneAllDisks() diskCopies {
	copies := diskCopies{}
	for _, m := range s.machines {
		copied := m.disk.cloneDisk()
		copied.isCopy, copies[m] = true, copied
	}
	return copies
}

// restoreCopies treats each machine without a copy as lost.
func (s *scenario) restoreCopies(copies diskCopies) {
	s.isRestoring = true
	for _, m := range s.machines {
		if m.process == nil {
			m.startProcess()
		}
		if copied := copies[m]; copied != nil {
			copied.storeLog.TruncateUnsynced(copied.storeLog.GetUnsyncedCount())
			copied.systemLog.TruncateUnsynced(copied.systemLog.GetUnsyncedCount())
			m.restoreDisk(copied, 0)
		} else {
			m.crashProcess()
			m.isRetired = true
		}
	}
	s.recoverFromCopies()
}

func (s *scenario) startConditionalPut() *writer {
	write := s.makePut(0)
	write.HasCondition, write.IfTimestamp = true, s.model.GetVersionTimestamp(0)
	replaceNonce(&write, 0)
	put := s.newWriter(0, write)
	put.sendAttempt(s.holder, 0, func() {})
	s.runFor(300 * time.Millisecond)
	return put
}

// copyBesideAnIsolatedPut stops the leaseholder, whose copy alone has the put.
func (s *scenario) copyBesideAnIsolatedPut() (*writer, diskCopies) {
	s.isolateMachine(s.holder, storeChannels, time.Minute)
	put, copies := s.startConditionalPut(), s.cloneAllDisks()
	s.holder.restartAfter(time.Hour)
	return put, copies
}

// copyBesideAnUnsyncedPut reboots the leaseholder, whose copy has the put, and whose disk loses it.
func (s *scenario) copyBesideAnUnsyncedPut() (*writer, diskCopies) {
	s.waitUntil(time.Second, func() bool { return s.holder.disk.storeLog.GetUnsyncedCount() == 0 })
	s.holder.diskStalledUntil = s.now + time.Second
	put, copies := s.startConditionalPut(), s.cloneAllDisks()
	s.holder.disk.storeLog.Crash(0)
	s.holder.restartAfter(time.Second)
	return put, copies
}

// restoreCopiesWithARefusedWrite takes copies beside a put. The cluster then evaluates a retry after another put, and refuses it.
func restoreCopiesWithARefusedWrite(t *testing.T, machineCount int, takeCopies func(*scenario) (*writer, diskCopies)) (violation error) {
	t.Helper()
	runScenario(t, newParameters(machineCount), func(s *scenario) {
		put, copies := takeCopies(s)
		s.requireRefusedRetry(put)
		violation = s.catchViolation(oracle.RestoredRefusal, func() { s.restoreCopies(copies) })
	})
	return violation
}

// catchViolation runs script, and returns its violation if that contains expectedText. Any other fails the scenario.
func (*scenario) catchViolation(expectedText string, script func()) (violation error) {
	defer func() {
		failure := recover()
		if err, isViolation := failure.(oracle.ViolationError); isViolation && strings.Contains(err.Error(), expectedText) {
			violation = err
		} else if failure != nil {
			panic(failure)
		}
	}()
	script()
	return nil
}

// requireRefusedRetry writes the key of put, and requires that a retry of put then gets condition_failed.
func (s *scenario) requireRefusedRetry(put *writer) {
	s.requireEvent(availabilityTimeout, "a serving leaseholder", func() bool {
		successor := s.getLeaseholder(0)
		return successor.process != nil && successor.getReplicaStatus(0).IsServing
	})
	s.writeKeys(0)
	put.sendAttempt(s.getLeaseholder(0), 0, func() {})
	s.requireEvent(5*time.Second, "the result of the retry", func() bool { return put.isDecided })
	oracle.Require(s.counts[getErrorCounter(meta.CodeConditionFailed)] == 1 && !put.call.IsInHistory(), "the retry did not get condition_failed")
}
