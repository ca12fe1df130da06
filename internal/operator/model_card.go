package operator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	modelCardFileName = "README.md"
	// modelCardPrefix distinguishes a generated card from a file of the user.
	modelCardPrefix = "---\n# Written by sparsemerge export.\n"
)

// removeModelCard removes the card of an earlier export, and keeps any other file of that name.
func removeModelCard(directory string) error {
	path := filepath.Join(directory, modelCardFileName)
	content, err := os.ReadFile(path)
	if bytes.HasPrefix(content, []byte(modelCardPrefix)) {
		return os.Remove(path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WriteModelCard describes an export of run in its README.md, unless the user has a file of that name.
// The card names no member. Text from users appears only in quotes, in the front matter and in an indented block.
func WriteModelCard(run protocol.RunStatus, export Export) (isWritten bool, err error) {
	path := filepath.Join(export.Directory, modelCardFileName)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	subject := export.subject
	var card bytes.Buffer
	card.WriteString(modelCardPrefix + "library_name: peft\ntags: [lora, federated-learning, sparsemerge]\n")
	if subject.BaseModel != "" && !filepath.IsAbs(subject.BaseModel) {
		quoted, _ := json.Marshal(subject.BaseModel) // JSON is valid YAML.
		fmt.Fprintf(&card, "base_model: %s\nbase_model_relation: adapter\n", quoted)
	}
	fmt.Fprintf(&card, "---\n\n# Version %d of a sparsemerge run\n\nThe members of a consortium fine-tuned it together, each on its own private data.\n\n", export.Version)
	fmt.Fprintf(&card, "    Base model       %q, revision %q\n    Run              %q (%s)\n    Parameters       %d in the adapter\n    Weights digest   %s\n\n",
		subject.BaseModel, cmp.Or(subject.Revision, "main"), run.Name, run.ID, export.ParameterCount, export.Weights)
	fmt.Fprintf(&card, "## Training\n\nAt the export, the run was %s at version %d, after %d rounds with updates and %s of training.\n\n",
		run.State, run.Version, run.TrainedRoundCount, protocol.ConvertSeconds(run.TrainedSeconds).Round(time.Second))
	fmt.Fprintf(&card, "## Evaluation\n\n%s\n%s\n\n## Privacy\n\n%s\n", describeSelection(run, export.Version), describeLoss(run, export.Version), describePrivacy(run.Settings.Privacy))
	return true, durable.WriteFile(path, card.Bytes())
}

func describeSelection(run protocol.RunStatus, version uint32) string {
	switch {
	case !HasEnded(run) || run.IsResultUndecided || version != run.ResultVersion:
		return "The members have not selected this version as the run's result."
	case version == 0 || run.TrainedRoundCount == 0:
		return "This version is the run's start, and its result: the members have accepted no trained version."
	case run.IsResultInherited:
		return "This version is the run's result. An earlier release selected it, and no stored measurements confirm that."
	case run.IsResultPublic:
		return "This version is the run's result. The members compared versions only on a short public text, not on their data."
	}
	return "This version is the run's result: most members measured it as no worse than the run's start."
}

func describeLoss(run protocol.RunStatus, version uint32) string {
	for _, point := range run.Losses {
		if point.Version == version && !run.Settings.Privacy.IsRequired() {
			return fmt.Sprintf("On the held-out data of %d members, the median change of the loss is %+.4f nats per token, from %.4f for the base model.",
				point.ReportCount, point.Change, point.Loss-point.Change)
		}
	}
	return "No held-out loss is recorded for it."
}

func describePrivacy(privacy protocol.Privacy) string {
	if privacy.IsRequired() {
		return fmt.Sprintf("This run required differential privacy with epsilon %g and delta %g. That does not cover the base model, or the adapter from which the run started.",
			privacy.Epsilon, privacy.Delta)
	}
	return "This run did not require differential privacy, so the model can reproduce the members' text. Share it only as they have agreed."
}
