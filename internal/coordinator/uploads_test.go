package coordinator

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadIsSpooledWhileStalledOnesFillTheBuffer(t *testing.T) {
	const headerSize = 7
	slots, directory := newUploadSlots(), t.TempDir()
	require.True(t, slots.receiveBuffer.TryAcquire(receiveBufferBytes))
	countFiles := func() int {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(entries)
	}
	for _, payloadSize := range []int64{1, spoolChunkSize, 3*spoolChunkSize + 1} {
		for missingSize := range 2 {
			expected := make([]byte, headerSize+payloadSize)
			rand.Read(expected)
			body := bytes.NewReader(expected[headerSize : len(expected)-missingSize])
			slot, err := slots.acquireSlot(t.Context(), 1, func() {})
			require.NoError(t, err)
			content, err := slot.receiveContent(t.Context(), directory, expected[:headerSize], payloadSize, func(buffer []byte) error {
				require.Equal(t, 1, countFiles())
				_, err := io.ReadFull(body, buffer)
				return err
			})
			slot.releaseSlot()
			if require.Equal(t, missingSize > 0, err != nil); err == nil {
				require.Equal(t, expected, content)
			}
			require.Zero(t, countFiles())
		}
	}
	require.True(t, slots.completeUploads.TryAcquire(completeUploadLimit))
}
