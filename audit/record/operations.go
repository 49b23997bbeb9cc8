package record

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// runDelayedCommands holds back the last request of one change of a setting, until a later change has succeeded.
func (r *recorder) runDelayedCommands(ctx context.Context, random *rand.Rand) {
	for hours := 24; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, time.Second, 5*time.Second)) {
		hours = 24 + (hours+2)%100
		command := history.DelayedCommand{Value: (time.Duration(hours) * time.Hour).String(), LaterValue: (time.Duration(hours+1) * time.Hour).String()}
		gateway := r.chooseNode(random)
		_, ticket := r.sendSetting(gateway, command.Value, "none")
		if ticket == "" {
			continue
		}
		if _, err := r.sendControl(r.chooseNode(random), settingPath, jsonObject{"name": auditedSetting, "value": command.LaterValue}); err != nil {
			sleepFor(ctx, responseTimeout) // It may still take effect.
			continue
		}
		sleepFor(ctx, chooseDuration(random, 0, 2*time.Second))
		command.HTTPStatus, _ = r.sendSetting(gateway, command.Value, "none,"+ticket)
		reply, _ := r.sendControl(r.chooseNode(random), "/v1/status/settings", nil)
		for _, setting := range reply.Settings {
			if command.FinalValue = setting.Value; setting.Name == auditedSetting {
				r.updateHistory(func(h *history.History) { h.DelayedCommands = append(h.DelayedCommands, command) })
			}
		}
	}
}

// sendSetting sends one request, and returns the ticket of its reply. The status is zero without a reply.
func (r *recorder) sendSetting(gateway history.NodeIndex, value, tickets string) (status int, ticket string) {
	content, _ := json.Marshal(jsonObject{"name": auditedSetting, "value": value})
	request, err := http.NewRequest(http.MethodPost, "http://"+r.cluster.Nodes[gateway].HTTPAddress+settingPath, bytes.NewReader(content))
	if err != nil {
		return 0, ""
	}
	request.Header.Set(ticketHeader, tickets)
	reply, err := r.httpClient.Do(request)
	if err != nil {
		return 0, ""
	}
	_ = reply.Body.Close()
	return reply.StatusCode, reply.Header.Get(ticketHeader)
}

// restartAndProbeReadiness reads each range on the affected node, as soon as that is ready again.
func (in *injection) restartAndProbeReadiness() error {
	index := in.nodes[0]
	keys, err := in.listRangeKeys(index)
	if err != nil {
		return err
	}
	waitForReadiness := func() error { return waitUntil(in.ctx, func() error { return in.verifyNodeReady(index) }) }
	if err := runSteps(in.killNodes, in.createDelay(5*time.Second, 15*time.Second), in.startNodes, waitForReadiness); err != nil {
		return fmt.Errorf("restarting the node at index %d: %w", index, err)
	}
	return forEachKey(keys, func(key string) error {
		call := in.probeKey(index, key, history.Read{Route: history.RouteLocal, Mode: history.ModeStaleness, Staleness: followerStaleness})
		in.updateHistory(func(h *history.History) { h.ReadsAfterReadiness = append(h.ReadsAfterReadiness, call) })
		return nil
	})
}
