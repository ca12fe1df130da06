package member_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestMemberCommandsPrintResultsAndExitCodes(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), filepath.Join(t.TempDir(), "firm")
	runCommand := func(expectedCode int, input string, arguments ...string) (stdout, stderr string) {
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append([]string{"member", "--directory=" + directory}, arguments...)...)
		var output, diagnostics bytes.Buffer
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &diagnostics
		_ = command.Run()
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%v: %s%s", arguments, &output, &diagnostics)
		return output.String(), diagnostics.String()
	}
	for _, name := range []string{"agent", "status", "rotate-key"} {
		_, stderr := runCommand(1, "", name)
		require.Contains(t, stderr, "member join")
	}
	invitations, err := cluster.Operator.InviteMembers(t.Context(), []operator.Invitee{{Name: `Müller & "Söhne"`, ContractCount: 1}},
		operator.InvitationOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	invitation := invitations[0].Text
	_, stderr := runCommand(2, "", "join", invitation[:100])
	require.Contains(t, stderr, "truncated")

	// The invitation was wrapped by a mail client and saved as UTF-16.
	saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(invitation[:70] + "\r\n" + invitation[70:] + "\r\n")
	require.NoError(t, err)
	var joined, rotated member.Identity
	stdout, _ := runCommand(0, saved, "join", "-", "--json")
	require.NoError(t, json.Unmarshal([]byte(stdout), &joined))
	stdout, _ = runCommand(0, "", "rotate-key", "--json")
	require.NoError(t, json.Unmarshal([]byte(stdout), &rotated))
	require.NotEqual(t, joined.PublicKey, rotated.PublicKey)

	configPath := filepath.Join(directory, member.ConfigFileName)
	content, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	stdout, _ = runCommand(0, "", "agent", "--exit-with-stdin", "--log-level=error")
	require.Empty(t, stdout)
	stdout, _ = runCommand(0, "", "status")
	require.Contains(t, stdout, `Müller & "Söhne" (1)`)
	stdout, _ = runCommand(0, "", "check", "--json")
	require.Contains(t, stdout, `"passed": true`)

	_, err = cluster.Operator.ChangeMember(t.Context(), protocol.MemberChange{Name: joined.Name, Action: protocol.ActionRevoke})
	require.NoError(t, err)
	waitUntil(t, "every replica knows the revocation", func() bool {
		return findFinding(t, directory, "membership").Severity == member.SeverityFailure
	})
	stdout, _ = runCommand(5, "", "check")
	require.Contains(t, stdout, "Fix: the operator has revoked this member")
	stdout, _ = runCommand(4, "", "agent", "--json")
	require.Contains(t, stdout, `{"socket":`)
	require.NoError(t, cluster.StopNodes())
	runCommand(3, "", "rotate-key")
}
