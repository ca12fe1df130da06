package protocol

// RouteCommandCount returns how many of the operator's commands have succeeded.
const RouteCommandCount Route = "GET /v1/command-count"

// QueryCommandCount is that count. A command with this parameter takes effect only if no other has since.
const QueryCommandCount = "command_count"
