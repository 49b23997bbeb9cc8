package mutation

var (
	failureDuringReboot = inPackage("testing/sim", "TestRangesContinueAfterAFailureDuringAReboot")
	delayedAppend       = inPackage("testing/sim", "TestIssuerDropsADelayedAppendAfterTheReadmission")
	certificateIssue    = inPackage("kv/store", "TestNoCertificateIsIssuedWhileTheLogMayLackSomething")
	certificateUse      = inPackage("kv/restartcheck", "TestUseOfCertificates")
)

// certificateMutations removes the rules of exclusion certificates.
var certificateMutations = []Mutation{
	newMutation("A rebooted node uses no certificate", failureDuringReboot,
		newEdit("kv/store/restart_check.go", "wc.now < wc.getOverdueTime(r.check) ||", "true ||")),
	newMutation("A restarted voter gets no certificate again", failureDuringReboot,
		newEdit("kv/store/restart_check_certificates.go", "p.ID}] == p.StartEpoch", "p.ID}] != 0")),
	newMutation("An idle range repeats its certificates", inPackage("testing/sim", "TestCertificatesAreSentOnce"),
		newEdit("kv/store/envelope_certificate.go", "dp.certifier.recordReceipt(sender.NodeID, e)", "")),
	newMutation("A certificate ends the wait of an old disk without bounding its votes", inPackage("testing/sim", "TestOldDiskVotesOnlyForTheCertifiedLog"),
		newEdit("kv/restartcheck/certificate.go", "certificate.Issuer, certificate.Report, log", "certificate.Issuer, Report{}, log")),
	newMutation("A certificate counts for a later process than its subject", inPackage("testing/sim", "TestCertificateOfAnEarlierAbsenceIsNoEvidence"),
		newEdit("kv/store/restart_check_report.go", "Epoch: request.verifier.startEpoch}", "Epoch: request.verifier.startEpoch - 1}"),
		newEdit("kv/restartcheck/held_certificates.go", "record.Epoch > subject.Epoch || ", "")),
	newMutation("The issuer of a certificate commits a delayed append of its subject", delayedAppend,
		newEdit("kv/restartcheck/exclusions.go", "e.current[record.ID], e.minEpochs[record.ID] = record.Epoch, record.Epoch", "e.current[record.ID] = record.Epoch")),
	newMutation("The restarted issuer of a certificate commits a delayed append of its subject", delayedAppend,
		newEdit("kv/restartcheck/exclusions.go", "e.minEpochs[record.ID] = record.Epoch\n", "")),
	newMutation("A process that has outlasted its exclusion from an issuer of certificates stays out of Raft", inPackage("testing/sim", "TestReadmittedProcessTakesPartInRaft"),
		newEdit("kv/peers/outbox.go", "ob.HasEpochs && ", "false && ")),
	newMutation("A node without an answer of the system group stays out of Raft after its readmission", inPackage("testing/sim", "TestNodeThatDoesNotKnowItsNewEpochCompletesAQuorum"),
		newEdit("kv/store/messaging.go", "dp.certifier.reportReadmission(p)", "")),
	newMutation("A node is told of its readmission while it is excluded", inPackage("kv/store", "TestReadmissionIsReportedOnlyAfterTheExclusion"),
		newEdit("kv/store/restart_check_certificates.go", "if !ce.exclusions.IsExcluded(p.ID) {", "if true {")),
	newMutation("Two old disks do not ask the learner that they may have promoted", inPackage("testing/sim", "TestTwoOldDisksFromBeforeAnUnlistedPromotionKeepAPut"),
		newEdit("kv/restartcheck/promotion.go", "!record.IsReadOnly", "record.IsReadOnly")),
	newMutation("An old disk does not ask the learner that it may have promoted with a decommissioned voter", inPackage("testing/sim", "TestOldDiskBesideADecommissionedVoterKeepsAPutAfterAnUnlistedPromotion"),
		newEdit("kv/restartcheck/promotion.go", "record.IsRevocationEffective()", "record.ID == 0")),
	newMutation("An old disk that excludes a learner takes a provisional answer of another", inPackage("kv/store", "TestCheckAwaitsALearnerThatAQuorumOfOldDisksMayHavePromoted"),
		newEdit("kv/store/restart_check.go", "c.CountPromotionCandidates(wc.deps.Cluster.GetNode)", "")),
	newMutation("A learner is promoted before the directory lists it", inPackage("testing/sim", "TestPromotionWaitsUntilTheDirectoryListsTheLearner"),
		newEdit("kv/store/assignments.go", "member.IsVoter() && r.isUnlistedCandidate(member)", "false")),
	newMutation("A replica with a restart check issues certificates", certificateIssue,
		newEdit("kv/store/restart_check_certificates.go", "r.check == nil && ", "")),
	newMutation("A certificate counts beside the answer of a verifier with a restart check", certificateUse,
		newEdit("kv/restartcheck/certificate.go", "end.status.Phase != PhaseEnded", "false")),
	newMutation("Certificates replace a quorum of the verifiers", certificateUse,
		newEdit("kv/restartcheck/certificate.go", "return !descriptor.HasQuorum(isPresent)", "return !descriptor.HasQuorum(isPresent) && false")),
	newMutation("A replica with an unapplied replica change issues a certificate", certificateIssue,
		newEdit("kv/store/restart_check_certificates.go", "len(r.group.ListLoggedDescriptors()) > 0", "false")),
	newMutation("A certificate omits an append that the log does not show yet", certificateIssue,
		newEdit("kv/store/restart_check_certificates.go", " || !r.canReportTo(subject.NodeID)", "")),
	newMutation("A certificate counts after the removal of a voter that may have led", checkAfterRemoval,
		newEdit("kv/restartcheck/certificate.go", "if c.HasUnconfirmedRemoval() {", "if false {")),
	newMutation("A certificate with an unknown descriptor counts", certificateUse,
		newEdit("kv/restartcheck/certificate.go", " && certificate.DescriptorVersion <= c.applied.Version", "")),
}
