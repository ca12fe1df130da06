package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

func TestOnlyFaultBuildHasFaultInjection(t *testing.T) {
	const offset = -1000 * time.Hour
	for target, hasFaults := range map[string]bool{"build": false, "build-faults": true} {
		t.Run(target, func(t *testing.T) {
			directory := t.TempDir()
			binary := filepath.Join(directory, "sparsemerge")
			output, err := exec.Command("make", "--directory=../..", target, "BINARY="+binary).CombinedOutput()
			require.NoError(t, err, "%s", output)
			content, err := os.ReadFile(binary)
			require.NoError(t, err)
			for _, text := range []string{"mkfs.ext4", "internal/testbed/faults", identity.ClockOffsetVariable} {
				require.Equal(t, hasFaults, bytes.Contains(content, []byte(text)), text)
			}

			t.Setenv(identity.ClockOffsetVariable, offset.String())
			output, err = exec.Command(binary, "cluster", "init", "--cluster", filepath.Join(directory, "cluster")).CombinedOutput()
			require.NoError(t, err, "%s", output)
			credentials, err := identity.LoadCredentials(filepath.Join(directory, "cluster", "operator"))
			require.NoError(t, err)
			expectedExpiry := time.Now().AddDate(0, 0, config.NewCluster().CertificateDays)
			if hasFaults {
				expectedExpiry = expectedExpiry.Add(offset)
			} else {
				command := exec.Command(binary, "bench", "--faults")
				output, _ = command.CombinedOutput()
				require.Equal(t, exitUsage, command.ProcessState.ExitCode())
				require.Contains(t, string(output), "make build-faults")
			}
			require.WithinDuration(t, expectedExpiry, credentials.GetExpiry(), offset.Abs()/10)
		})
	}
}
