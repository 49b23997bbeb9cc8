package harness

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// SaveCPUProfile profiles the node for duration, and writes the result to path.
func (n *Node) SaveCPUProfile(ctx context.Context, path string, duration time.Duration) error {
	_, content, err := n.CallHTTP(ctx, http.MethodGet, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()), nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(content), 0o644)
}
