package record

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// getMetrics returns a node's samples by their names, which include any labels.
func (r *recorder) getMetrics(index history.NodeIndex) (map[string]float64, error) {
	status, content, err := r.exchangeHTTP(index, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	if status != http.StatusOK {
		return nil, fmt.Errorf("/metrics on the node at index %d returned %d %q", index, status, content)
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(content)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, nil
}

// sampleMetrics polls the affected nodes' metrics for duration, and passes each reply to addSample.
func (in *injection) sampleMetrics(duration time.Duration, addSample func(*history.History, history.NodeIndex, map[string]float64)) error {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, index := range in.nodes {
			metrics, err := in.getMetrics(index)
			if err != nil {
				return err
			}
			in.updateHistory(func(h *history.History) { addSample(h, index, metrics) })
		}
	}
	return nil
}
