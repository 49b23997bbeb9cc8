package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// lockParts order the writes of ranges that have transactions.
type lockParts struct {
	locks lockManager
}

func (p *parts) connectLockParts(env *environment) {
	p.locks = lockManager{
		environment: env, admission: &p.admission, replicas: &p.replicas, scheduler: &p.scheduler, health: &p.health, availability: &p.availability, storage: &p.storage, results: &p.results,
		startRecovery: p.resolver.startRecovery, unansweredRanges: map[meta.RangeID]bool{},
		keyValidations: scanQueue{extraWorkerCount: maxLoadWorkers - maxBackgroundScans},
	}
}

// transactionParts decide transactions without their coordinator, delete their votes, and keep early parts.
type transactionParts struct {
	inquiryOutbox inquiryOutbox
	responder     inquiryResponder
	inquirer      inquirer
	sweeper       voteSweeper
	resolver      transactionResolver
	partSchedule  partSchedule
}

func (p *parts) connectTransactionParts(env *environment) {
	p.partSchedule = partSchedule{environment: env, writer: &p.writer}
	p.inquiryOutbox = inquiryOutbox{environment: env}
	p.responder = inquiryResponder{
		environment: env, replicas: &p.replicas, writer: &p.writer, outbox: &p.inquiryOutbox, queries: map[queryKey][]answerAddress{},
	}
	p.inquirer = inquirer{
		environment: env, locks: &p.locks, outbox: &p.inquiryOutbox, responder: &p.responder, exclusions: &p.exclusions,
		handleVote: p.resolver.handleVote, handleProgress: p.sweeper.handleProgress,
	}
	p.sweeper = voteSweeper{environment: env, availability: &p.availability, writer: &p.writer, inquirer: &p.inquirer}
	p.resolver = transactionResolver{
		environment: env, scheduler: &p.scheduler, locks: &p.locks, writer: &p.writer, inquirer: &p.inquirer, sweeper: &p.sweeper,
	}
}
