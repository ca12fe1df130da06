package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestStatusTotalsTheTokensAndGroupsTheReasonsOfIdleMembers(t *testing.T) {
	idle := protocol.MemberStatus{DisplayState: "active", TokenCount: 1500, IdleReason: "no trainer\u202e"}
	var output strings.Builder
	printMembers(&output, []protocol.MemberStatus{idle, idle, {DisplayState: "not in the run", IsOutsideRun: true, IdleReason: "no run"}})
	require.Equal(t, "Members\t2 active, 1 not in the run\nReported tokens\t3,000\nNot training\t2 \"no trainer\\u202e\"\n", output.String())
}
