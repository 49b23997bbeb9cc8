package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
)

// getImpairment returns nil without fault injection.
func (p *process) getImpairment() socket.Impairment {
	if p.config.HasFaultInjection {
		return &p.network
	}
	return nil
}

// faultInjector serves /v1/faults. POST replaces the node's faults, and both methods return the current ones.
type faultInjector struct {
	process *process
	running *runningNode

	mutex   sync.Mutex
	current faults.Faults
}

func (i *faultInjector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var err error
	if !i.process.config.HasFaultInjection {
		err = meta.NewError(meta.CodePermissionDenied, "the node was started without --fault-injection")
	} else if request.Method == http.MethodPost {
		var next faults.Faults
		if err = httpapi.DecodeBody(writer, request, &next, "blocked_nodes", "blocked_outgoing", "blocked_incoming", "hold_writes"); err == nil {
			err = i.replaceFaults(request.Context(), next)
		}
	}
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	i.mutex.Lock()
	current := i.current
	i.mutex.Unlock()
	httpapi.WriteJSON(writer, current)
}

// replaceFaults returns once all of next is in effect.
func (i *faultInjector) replaceFaults(ctx context.Context, next faults.Faults) error {
	if err := next.Validate(); err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	p, r := i.process, i.running
	r.transport.SetBlockedNodes(next.ListBlockedNodes())
	if next.DropConnections {
		r.transport.DropConnections()
	}
	p.time.SetOffset(p.config.ClockOffset + time.Duration(next.ClockOffset))
	p.network.SetFaults(next.NetworkFaults)
	p.disk.SetFaults(next.DiskFaults)
	r.monitor.CheckDiskSpace()
	storeFaults := store.Faults{ApplyDelay: time.Duration(next.ApplyDelay)}
	if hold := next.HoldWrites; hold != nil {
		storeFaults.HoldKey, storeFaults.HoldDuration = []byte(hold.Key), time.Duration(hold.Duration)
	}
	i.current = next
	_, err := eventloop.Query(ctx, r.storeLoop, func() struct{} {
		r.node.Store.SetFaults(storeFaults)
		return struct{}{}
	})
	return err
}
