package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/testbed/browsertest"
)

func TestAuditRefusesAnUnknownEvent(t *testing.T) {
	t.Parallel()
	shell{t: t, directory: t.TempDir()}.expectError(2, protocol.EventPublished, "audit", "--event", "published")
}

func TestRepeatedContinueStartsNoFurtherRun(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	first := c.createRun("initial")
	second := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds", "40")
	c.cluster.Operator.RecordContinuation("", first.ID) // as if the command had ended before its report

	repeated := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds", "40")
	require.Equal(t, second.ID, repeated.ID)
	require.Equal(t, protocol.RunWaiting, repeated.State)
	require.NotEqual(t, second.ID, runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds", "40").ID, "a command after a confirmed one")
}

func TestRepeatedContinueWithRunFlagReportsTheCreatedRun(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	first := c.createRun("initial")
	second := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds", "40")
	c.cluster.Operator.RecordContinuation("", first.ID) // as if the command had ended before its report

	c.expectError(4, "run stop", "run", "continue", "--rounds", "50", "--run", first.ID.String())
	c.expectError(4, "run stop", "run", "continue", "--rounds", "40", "--objective", "chat", "--run", first.ID.String())
	require.Equal(t, second.ID, runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds", "40", "--run", first.ID.String()).ID)
}

func TestRepeatedContinueReportsTheCreatedRunAfterItsEnd(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	first := c.createRun("initial")
	second := runJSON[protocol.RunStatus](c.shell, "run", "continue")
	c.runCommand("run", "stop")
	c.cluster.Operator.RecordContinuation("", first.ID)
	require.Equal(t, second.ID, runJSON[protocol.RunStatus](c.shell, "run", "continue", "--run", first.ID.String()).ID)
}

func TestMinimumCannotRiseAboveTheMembersThatAreNotSuspended(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 0)
	c.enrolMember("third", "third", "--contracts", "100")
	c.runCommand("member", "suspend", "third")
	c.expectError(4, "not suspended", "run", "update", "--set", "minimum_updates=3")
	c.runCommand("member", "reinstate", "third")
	c.runCommand("run", "update", "--set", "minimum_updates=3")
}

func TestFailedRevocationNamesTheNewCertificate(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.cluster.Coordinators[0].KillProcess()
	c.expectError(3, "copy the new identity.pem", "cluster", "revoke", c.cluster.Coordinators[1].Name, "--timeout", "5s")
}

func TestMemberEvidenceCoversAnEarlierRun(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	trained := c.getRun()
	c.runCommand("run", "continue")
	index := runJSON[evidence.Index](c.shell, "member", "evidence", "own", "--directory", firms[0].directory, "--run", trained.ID.String())
	require.Equal(t, trained.ID, index.Run)
	c.runCommand("verify", "own", "--directory", firms[0].directory)
}

func TestRefusedContinueDoesNotAffectTheNextCommand(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	first := c.createRun("initial")
	second := runJSON[protocol.RunStatus](c.shell, "run", "continue")
	c.expectError(4, "run stop", "run", "continue", "--run", first.ID.String())
	require.NotEqual(t, second.ID, runJSON[protocol.RunStatus](c.shell, "run", "continue").ID)
}

func TestStatusNamesTheRemedyForARevokedCertificate(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	subject := c.cluster.Coordinators[0]
	subject.KillProcess()
	require.NoError(t, os.CopyFS(c.getPath("installed"), os.DirFS(subject.Directory)))
	c.runCommand("cluster", "revoke", subject.Name)
	c.startProcess("installed", "coordinator", "--directory", filepath.Join(c.directory, "installed"))
	c.waitUntil(func(collector *assert.CollectT) {
		require.Contains(collector, listWarnings(c.getReport()), fmt.Sprintf("%s uses a revoked certificate; copy its new identity.pem", subject.Address))
	})
}

func TestLossTileQualifiesTheLossOfFewMembers(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.submitLoss(firms[0], c.waitForTask(firms[0], c.getRun()), 3)
	browsertest.OpenPage(t, c.startDashboard()).WaitForText("#summary", "at version 0 (1 reported, fewer than half of the members)")
}
