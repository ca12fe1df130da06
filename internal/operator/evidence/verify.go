package evidence

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Summary states what a successful verification covered.
type Summary struct {
	Run protocol.RunID `json:"run"`
	// Version is the end of the verified manifest chain. Two parties with the same Manifest share the whole history.
	Version  uint32        `json:"version"`
	Manifest digest.Digest `json:"manifest"`
	Weights  digest.Digest `json:"weights"`
	// KeyEpoch is the newest epoch that the verifier knew. IsForgeable is true if the holder of a replaced key could have made the
	// evidence, as for any export from before a rotation.
	KeyEpoch    uint64 `json:"key_epoch,omitzero"`
	IsForgeable bool   `json:"is_forgeable,omitzero"`
	// BaseVersion is the checkpoint from which the weights of every later version were recomputed.
	BaseVersion uint32 `json:"base_version"`
	// PreviewCount is how many of those versions have a preview, which was recomputed too.
	PreviewCount int `json:"preview_count"`
	// SummedRoundCount is how many of the newest rounds had their delta recomputed from SummedUpdateCount updates.
	SummedRoundCount  uint32 `json:"summed_round_count"`
	SummedUpdateCount int    `json:"summed_update_count"`
	// ScaledRoundCount is how many versions had their scale checked. ComparedRoundCount is how many had their step,
	// delta bound and quorum compared with a member's RoundTerms.
	ScaledRoundCount   int `json:"scaled_round_count"`
	ComparedRoundCount int `json:"compared_round_count"`

	SavedReceiptCount int `json:"saved_receipt_count"`
	StaleReceiptCount int `json:"stale_receipt_count"`
	// UncoveredReceiptCount counts the receipts for another run, for a round after Version, or of another member than an excerpt's.
	UncoveredReceiptCount int `json:"uncovered_receipt_count"`
}

type verifier struct {
	layout
	Index
	keys         protocol.KeyChain
	partitioning *codec.Partitioning
	// neededVersions and trackedPrefixes select what chain retains: the versions and updates of receipts and terms, and
	// the updates whose prefix occurs twice.
	neededVersions  map[uint32]bool
	trackedPrefixes map[uint64]bool
	chain
}

// chain is the result of one pass over all manifests. It has 8 bytes for each update of the older versions.
type chain struct {
	// manifests has version 0, the versions from BaseVersion on, and the needed ones. last is the newest so far.
	manifests map[uint32]protocol.VerifiedManifest
	last      protocol.VerifiedManifest
	// prefixes has the start of each update's digest. mergedRounds maps each tracked update to the round that lists it.
	prefixes     []uint64
	mergedRounds map[digest.Digest]uint32
	// hasQuorums is true once a manifest has stated its quorum, because coordinators cannot be downgraded.
	hasQuorums          bool
	hasForgeableExcerpt bool
}

// VerifyEvidence checks the evidence in directory against keys, which must come from a trusted source, and reports the
// first inconsistency. keys must have index.KeyEpochs. It uses no network and changes no file.
func VerifyEvidence(ctx context.Context, directory string, index Index, keys protocol.KeyChain) (Summary, error) {
	if index.BaseVersion > index.LastUnsummedRound || index.LastUnsummedRound > index.Version {
		return Summary{}, fmt.Errorf("%s has base_version %d, last_unsummed_round %d and version %d, expected them in ascending order",
			indexFile, index.BaseVersion, index.LastUnsummedRound, index.Version)
	}
	v := &verifier{layout: layout(directory), Index: index, keys: keys, neededVersions: map[uint32]bool{0: true}, trackedPrefixes: map[uint64]bool{}}
	for _, signed := range v.Receipts {
		receipt, _, _ := signed.FindSigner(keys) // verifyReceipts reports the error.
		v.neededVersions[receipt.Round], v.trackedPrefixes[getPrefix(receipt.Update)] = true, true
	}
	for _, terms := range v.Terms {
		v.neededVersions[terms.Round] = true
	}
	if err := v.verifyChain(); err != nil {
		return Summary{}, err
	}
	if err := v.readSpecification(); err != nil {
		return Summary{}, err
	}
	summary := Summary{
		Run: v.Run, Version: v.Version, Manifest: v.last.Digest, Weights: v.last.Weights,
		BaseVersion: v.BaseVersion, SummedRoundCount: v.Version - v.LastUnsummedRound,
		KeyEpoch: keys.GetNewestEpoch().Number, IsForgeable: v.hasForgeableExcerpt || v.last.IsForgeable,
	}
	if err := v.verifyReceipts(&summary); err != nil {
		return Summary{}, err
	}
	summed := v.listManifests(v.LastUnsummedRound + 1)
	for _, manifest := range summed {
		summary.SummedUpdateCount += len(manifest.Updates)
	}
	err := v.verifySums(ctx, summed)
	if err != nil {
		return Summary{}, err
	}
	if summary.ComparedRoundCount, err = v.compareTerms(); err != nil {
		return Summary{}, err
	}
	if summary.ScaledRoundCount, err = v.verifyScales(ctx); err != nil {
		return Summary{}, err
	}
	summary.PreviewCount, err = v.verifyWeights(ctx)
	return summary, err
}

func getPrefix(name digest.Digest) uint64 { return binary.LittleEndian.Uint64(name[:]) }

// verifyChain repeats its pass if two updates have the same prefix, and then compares their whole digests.
func (v *verifier) verifyChain() error {
	for trackedCount := -1; trackedCount != len(v.trackedPrefixes); {
		trackedCount = len(v.trackedPrefixes)
		v.chain = chain{manifests: map[uint32]protocol.VerifiedManifest{}, mergedRounds: map[digest.Digest]uint32{}}
		for version := range uint64(v.Version) + 1 {
			if err := v.appendManifest(uint32(version)); err != nil {
				return fmt.Errorf("manifest of version %d: %w", version, err)
			}
		}
		slices.Sort(v.prefixes)
		for index := 1; index < len(v.prefixes); index++ {
			if v.prefixes[index] == v.prefixes[index-1] {
				v.trackedPrefixes[v.prefixes[index]] = true
			}
		}
	}
	return nil
}

// listManifests returns those from version first on, which must be at least BaseVersion.
func (v *verifier) listManifests(first uint32) (manifests []protocol.Manifest) {
	for version := first; version <= v.Version; version++ {
		manifests = append(manifests, v.manifests[version].Manifest)
	}
	return manifests
}

// appendManifest verifies the manifest of version and its link to the previous one.
func (v *verifier) appendManifest(version uint32) error {
	content, err := os.ReadFile(v.getManifestPath(version))
	if err != nil {
		return err
	}
	verified, err := protocol.ParseManifest(v.keys, content)
	manifest := verified.Manifest
	switch {
	case errors.Is(err, protocol.ErrRetiredKey):
		return fmt.Errorf("%w; the evidence is forged, or a restore has lost that version, in which case pass --as-of with the time of the export", err)
	case err != nil:
		return fmt.Errorf("%w; the file was changed, or the cluster key is another cluster's", err)
	case !isCanonical[protocol.Signed[protocol.Manifest]](content) && !isCanonical[protocol.ExcerptResponse](content):
		return errors.New("the file is not in the form that coordinators publish, so its digest would differ")
	case manifest.IsExcerpt() && version > v.LastUnsummedRound:
		return errors.New("it is an excerpt, so the round's sum cannot be checked")
	case manifest.Run != v.Run || manifest.Version != version:
		return fmt.Errorf("it is for run %s version %d, expected run %s", manifest.Run, manifest.Version, v.Run)
	case version > 0 && manifest.Previous != v.last.Digest:
		return fmt.Errorf("it follows manifest %s, but the previous manifest is %s", manifest.Previous, v.last.Digest)
	case version > 0 && manifest.Specification != v.manifests[0].Specification:
		return fmt.Errorf("it names specification %s, but version 0 names %s", manifest.Specification, v.manifests[0].Specification)
	case version > 0 && !manifest.HasDelta() && manifest.Weights != v.last.Weights:
		return fmt.Errorf("it changes the weights to %s without any update", manifest.Weights)
	case version == 0 && !manifest.Preview.IsZero():
		return errors.New("it has a preview, but members start from version 0 itself")
	case manifest.HasDelta() && (manifest.Scale <= 0 || manifest.Scale > 1):
		return fmt.Errorf("its scale is %g, expected more than 0 and at most 1", manifest.Scale)
	case manifest.HasDelta() && manifest.Plan.Step <= 0:
		return fmt.Errorf("its step is %g, expected more than 0", manifest.Plan.Step)
	}
	if err := v.checkQuorum(manifest); err != nil {
		return err
	}
	for index, update := range manifest.Updates {
		if index > 0 && update.Member <= manifest.Updates[index-1].Member {
			return fmt.Errorf("member %d is repeated or out of order", update.Member)
		}
		if round, found := v.mergedRounds[update.Update]; found {
			return fmt.Errorf("update %s was already merged in round %d", update.Update, round)
		}
		prefix := getPrefix(update.Update)
		if v.prefixes = append(v.prefixes, prefix); v.trackedPrefixes[prefix] {
			v.mergedRounds[update.Update] = version
		}
	}
	if version >= v.BaseVersion || v.neededVersions[version] {
		v.manifests[version] = verified
	}
	v.last, v.hasForgeableExcerpt = verified, v.hasForgeableExcerpt || (verified.IsForgeable && manifest.IsExcerpt())
	return nil
}

// isCanonical reports whether content is exactly the encoding of a Response. Signatures ignore white space.
func isCanonical[Response any](content []byte) bool {
	var response Response
	if json.Unmarshal(content, &response) != nil {
		return false
	}
	encoded, err := json.Marshal(response)
	return err == nil && bytes.Equal(encoded, content)
}

func (v *verifier) readSpecification() error {
	content, err := readVerifiedFile(v.getPath(specificationFile), v.manifests[0].Specification)
	if err != nil {
		return err
	}
	var specification protocol.Specification
	if err := json.Unmarshal(content, &specification); err != nil {
		return fmt.Errorf("decode %s: %w", specificationFile, err)
	}
	if v.partitioning, err = codec.NewPartitioning(specification.ParameterCount); err == nil && specification.HasCoordinateMap() {
		_, err = readVerifiedFile(v.getPath(coordinateMapFile), specification.CoordinateMap.Digest)
	}
	return err
}

// verifyReceipts checks that each saved update is in exactly its round, and that no stale update is in any.
func (v *verifier) verifyReceipts(summary *Summary) error {
	seen := map[protocol.Receipt]bool{}
	for index, signed := range v.Receipts {
		receipt, signer, err := signed.FindSigner(v.keys)
		if err == nil && receipt.Run == v.Run && receipt.Round <= v.Version { // A round's receipts precede its manifest.
			err = v.keys.CheckSigner(signer, receipt.Run, max(receipt.Round, 1)-1)
		}
		if err != nil {
			return fmt.Errorf("receipt number %d: %w", index+1, err)
		}
		if seen[receipt] {
			continue
		}
		seen[receipt] = true
		mergedRound, isMerged := v.mergedRounds[receipt.Update]
		isListed := func(update protocol.SavedUpdate) bool {
			return update.Member == receipt.Member && update.Update == receipt.Update
		}
		switch isSaved := receipt.Outcome == protocol.OutcomeSaved; {
		case isMerged && (!isSaved || mergedRound != receipt.Round):
			return fmt.Errorf("update %s of member %d has a %s receipt for round %d, but version %d merges it",
				receipt.Update, receipt.Member, receipt.Outcome, receipt.Round, mergedRound)
		case receipt.Run != v.Run || receipt.Round > v.Version || v.manifests[receipt.Round].CheckCoverage(receipt.Member) != nil:
			summary.UncoveredReceiptCount++
		case !isSaved:
			summary.StaleReceiptCount++
		case slices.ContainsFunc(v.manifests[receipt.Round].Updates, isListed):
			summary.SavedReceiptCount++
		default:
			return fmt.Errorf("update %s of member %d has a saved receipt for round %d, but that version does not merge it",
				receipt.Update, receipt.Member, receipt.Round)
		}
	}
	return nil
}

func readVerifiedFile(path string, expected digest.Digest) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if actual := digest.ComputeSHA256(content); actual != expected {
		return nil, fmt.Errorf("%s has digest %s, but the signed manifest states %s", path, actual, expected)
	}
	return content, nil
}
