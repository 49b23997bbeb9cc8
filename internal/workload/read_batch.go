package workload

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/sample"
)

// batchDriver is a Driver that takes many single-key gets in one call.
type batchDriver interface {
	// startGets reads each of request.Keys separately, and passes its index to done. It may use request only until it returns.
	startGets(request *ReadRequest, done func(index int, result client.GetResult, err error))
}

// readBatch holds the single-key gets of one component that are due at one tick. Each is measured and checked by itself.
type readBatch struct {
	lane      *lane
	component int
	bound     hlc.Timestamp
	// keys[i] is the key of reads[i].
	keys  []sample.KeyIndex
	reads []readDraw
	// done is finishGet, bound once so that a batch allocates nothing.
	done            func(int, client.GetResult, error)
	unfinishedCount atomic.Int32
}

var readBatchPool sync.Pool

func (l *lane) addToBatch(component int, key sample.KeyIndex, draw readDraw) {
	batch := l.batches[component]
	if batch == nil {
		if batch, _ = readBatchPool.Get().(*readBatch); batch == nil {
			batch = &readBatch{}
			batch.done = batch.finishGet
		}
		batch.lane, batch.component, batch.keys, batch.reads = l, component, batch.keys[:0], batch.reads[:0]
		l.batches[component] = batch
	}
	batch.keys, batch.reads = append(batch.keys, key), append(batch.reads, draw)
	if len(batch.keys) == maxTurnRequestCount {
		l.sendBatches()
	}
}

// sendBatches must be called before the lane's goroutine waits.
func (l *lane) sendBatches() {
	for component, batch := range l.batches {
		if batch == nil {
			continue
		}
		l.batches[component] = nil
		request := l.buildReadRequest(component, batch.keys)
		batch.bound = request.Bound
		batch.unfinishedCount.Store(int32(len(batch.keys)))
		l.region.Driver.(batchDriver).startGets(request, batch.done)
	}
}

func (b *readBatch) finishGet(index int, result client.GetResult, err error) {
	answer := ReadAnswer{timestamp: result.ReadTimestamp, servedBy: []client.ServedBy{result.ServedBy}}
	if result.IsFound {
		answer.rows = []checker.Row{checker.Row(result.Item)}
	}
	pending := pendingRead{lane: b.lane, readDraw: b.reads[index], bound: b.bound, keys: b.keys[index : index+1], component: b.component}
	pending.FinishRead(&answer, err)
	if b.unfinishedCount.Add(-1) == 0 {
		b.lane = nil
		readBatchPool.Put(b)
	}
}
