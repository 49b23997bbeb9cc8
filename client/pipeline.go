package client

// Pipeline holds asynchronous calls until Flush, which sends those for one node in one system call.
// A node's cost is mostly per batch, so a caller that starts many calls at a time saves most of the CPU time on both sides.
//
// A Pipeline is not safe for concurrent use, which includes use by callbacks.
// A call's timeout starts when it is added, but the call does not end before Flush.
type Pipeline struct {
	client *Client
	// batches[:batchCount] hold calls. The rest are kept for their capacity.
	batches    []nodeBatch
	batchCount int
	// indexes maps a node to its batch.
	indexes map[NodeID]int
}

type nodeBatch struct {
	target *node
	calls  []*call
}

// NewPipeline returns an empty pipeline.
func (c *Client) NewPipeline() *Pipeline { return &Pipeline{client: c, indexes: map[NodeID]int{}} }

// GetAsync is Client.GetAsync, except that the request waits for Flush.
func (p *Pipeline) GetAsync(key []byte, options ReadOptions, done func(GetResult, error)) {
	p.client.startGet(key, &options, done, p)
}

// WriteAsync is Client.WriteAsync, except that the request waits for Flush.
func (p *Pipeline) WriteAsync(write Write, done func(WriteResult)) {
	p.client.startWrite(&write, done, p)
}

// Flush sends the calls that were added since the last Flush. It does not block.
func (p *Pipeline) Flush() { p.flush(writeAtOnce) }

// flushAndRecycle ends the use of a pooled pipeline by a blocking call.
func (c *Client) flushAndRecycle(pipeline *Pipeline) {
	pipeline.flush(writeAtOnceIfAlone)
	c.pipelines.Put(pipeline)
}

func (p *Pipeline) flush(mode writeMode) {
	batches := p.batches[:p.batchCount]
	p.batchCount = 0
	clear(p.indexes)
	for i := range batches {
		batch := &batches[i]
		batch.target.getConnection().send(batch.calls, mode)
		clear(batch.calls)
		batch.calls = batch.calls[:0]
	}
}

func (p *Pipeline) add(pending *call) {
	index, isKnown := p.indexes[pending.target.id]
	if !isKnown {
		index = p.batchCount
		if p.batchCount++; p.batchCount > len(p.batches) {
			p.batches = append(p.batches, nodeBatch{})
		}
		p.indexes[pending.target.id], p.batches[index].target = index, pending.target
	}
	p.batches[index].calls = append(p.batches[index].calls, pending)
}
