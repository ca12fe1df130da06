package operator_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

func TestSigningKeyOfARevokedCoordinatorIsRefused(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	subject := c.cluster.Coordinators[0]
	stolen := c.copyCredentials(subject.Name)
	c.runCommand("cluster", "revoke", subject.Name)
	invitation, err := protocol.ParseInvitation(strings.TrimSpace(c.runCommand("member", "invite", "first", "--contracts", "1")))
	require.NoError(t, err)
	forged, err := protocol.SignMessage(stolen.SigningKey, protocol.Receipt{Member: 1, Round: 1, Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)

	var accepted error
	if _, err := forged.VerifyMessage(invitation.ClusterKey); err == nil {
		accepted = errors.New("a member that is invited after the revocation accepts a receipt from the revoked directory")
	}
	knownbug.ExpectFailure(t, "The signing key cannot be replaced", accepted)
}
