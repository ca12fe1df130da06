package wal

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"sparsemerge/internal/platform/durable"
)

const clusterIDFormat = "sparsemerge cluster id 1 %s\n"

// ClaimForCluster refuses a log that another cluster has written, before its state is loaded. Otherwise it stores
// clusterID beside the log. A log without a readable ID, as releases up to 0.4.0 wrote it, is accepted.
func (l *Log) ClaimForCluster(clusterID string, logger *slog.Logger) error {
	path := filepath.Join(filepath.Dir(l.path), "cluster.id")
	content, _ := os.ReadFile(path)
	var storedID string
	_, err := fmt.Sscanf(string(content), clusterIDFormat, &storedID)
	switch {
	case storedID == clusterID:
	case err == nil && l.size > 0:
		return fmt.Errorf("%q belongs to the cluster with the id %s, expected %s; move the data directory away, or check it in the configuration",
			l.path, storedID, clusterID)
	default:
		if err := durable.WriteFile(path, fmt.Appendf(nil, clusterIDFormat, clusterID)); err != nil {
			logger.Warn("storing the cluster id failed; the next start repeats it", "error", err) // a full disk must not stop the start
		}
	}
	return nil
}
