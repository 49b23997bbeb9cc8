package record

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
)

// asyncEndpoint sends single keys through GetAsync and WriteAsync. It clears their buffers after the call, which must have copied them.
type asyncEndpoint struct {
	goEndpoint
	recorder *recorder
	gateway  history.NodeIndex
}

func createMalformedPage(message string) page {
	return page{Call: history.Call{Code: history.CodeMalformed, Message: message}}
}

// waitForCallback returns the first result that startCall's request reports. It records any further one as a malformed reply.
func (e asyncEndpoint) waitForCallback(method string, startCall func(report func(page))) page {
	var callbackCount atomic.Int32
	results, start := make(chan page, 1), e.recorder.getNow()
	startCall(func(result page) {
		if count := callbackCount.Add(1); count > 1 {
			e.recorder.recordRead(history.Read{}, createMalformedPage(fmt.Sprintf("%d callbacks of %s", count, method)), selectGo(e.gateway), start)
			return
		}
		results <- result
	})
	select {
	case result := <-results:
		return result
	case <-time.After(responseTimeout):
		return createMalformedPage(fmt.Sprintf("no callback of %s within %s", method, responseTimeout))
	}
}

func (e asyncEndpoint) getKeys(read *history.Read) page {
	if len(read.Keys) > 1 {
		return e.goEndpoint.getKeys(read)
	}
	return e.waitForCallback("GetAsync", func(report func(page)) {
		key := []byte(read.Keys[0])
		e.db.GetAsync(key, encodeGoReadOptions(read), func(reply client.GetResult, err error) { report(decodeGoGet(reply, err)) })
		clear(key)
	})
}

func (e asyncEndpoint) sendWrites(attempts []attempt) []history.Call {
	if len(attempts) > 1 {
		return e.goEndpoint.sendWrites(attempts)
	}
	return []history.Call{e.waitForCallback("WriteAsync", func(report func(page)) {
		write := encodeGoWrite(attempts[0])
		e.db.WriteAsync(write, func(result client.WriteResult) { report(page{Call: decodeGoResult(result.Timestamp, result.Err)}) })
		clear(write.Key)
		clear(write.Value)
	}).Call}
}

// getAsyncBatch records each key of batch as a read of its own. An index without exactly one callback is a malformed reply.
func (r *recorder) getAsyncBatch(gateway history.NodeIndex, batch history.Read) {
	to, start := selectGo(gateway), r.getNow()
	recordKey := func(index int, result page) {
		read := batch
		read.Keys = batch.Keys[index : index+1]
		r.recordRead(read, result, to, start)
	}
	callbackCounts := make([]atomic.Int32, len(batch.Keys))
	r.goClients[gateway].db.GetAsyncBatch(convertKeys(batch.Keys), encodeGoReadOptions(&batch), func(index int, reply client.GetResult, err error) {
		recordKey(index, decodeGoGet(reply, err))
		callbackCounts[index].Add(1)
	})
	time.Sleep(responseTimeout)
	for index := range callbackCounts {
		if count := callbackCounts[index].Load(); count != 1 {
			recordKey(index, createMalformedPage(fmt.Sprintf("%d callbacks for index %d", count, index)))
		}
	}
}
