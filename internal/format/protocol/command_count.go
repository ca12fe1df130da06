package protocol

// RouteCommandCount returns a count that each successful command of the operator raises by 1. It is 0 until every
// coordinator has release 0.5.0, and then starts at the Unix time in microseconds.
const RouteCommandCount Route = "GET /v1/command-count"

// QueryCommandCount is that count. A command with this parameter takes effect only if no other has since.
const QueryCommandCount = "command_count"

// RecentKeyLimit is the number of the latest commands whose idempotency keys the cluster retains.
const RecentKeyLimit = 256
