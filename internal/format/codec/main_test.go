package codec_test

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
)

// TestMain fixes the seed of the property tests; -rapid.seed on the command line overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func newPartitioning(t require.TestingT, parameterCount int) *codec.Partitioning {
	p, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	return p
}

func encodeUpdate(t require.TestingT, p *codec.Partitioning, entries codec.Entries) []byte {
	payload, err := codec.EncodeUpdate(p, entries)
	require.NoError(t, err)
	return payload
}
