package aggregator

import (
	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/format/shard"
)

// Aliases for callers that have not moved yet.
type (
	Pool       = mergepool.Pool
	PoolConfig = mergepool.PoolConfig
)

// NewPool has moved.
var NewPool = mergepool.NewPool

// SumsPath has moved.
const SumsPath = shard.SumsPath
