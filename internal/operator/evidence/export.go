package evidence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	downloadConcurrency = 16
	// attemptLimit ends an export whose every request outlasts the retention.
	attemptLimit = 10
)

// ExportOptions select what Export downloads.
type ExportOptions struct {
	Run     protocol.RunID
	Version uint32
	// GetNewestVersion, unless nil, lets a later version replace Version if that expires during the export.
	GetNewestVersion func(context.Context) (uint32, error)
	// RoundCount is how many of the newest rounds get their deltas and updates, as far as they are retained.
	RoundCount uint32
	// IncludesUpdates needs a client with the operator's certificate.
	IncludesUpdates bool
	// Member is the member whose client exports, or 0.
	Member   uint32
	Receipts []protocol.Signed[protocol.Receipt]
}

type exporter struct {
	layout
	ExportOptions
	client *client.Client
	// versions is leased unless a member exports.
	versions model.Source
	// manifests has, by version, those whose deltas or updates may be downloaded.
	manifests map[uint32]protocol.Manifest
}

// ExportEvidence writes the evidence for a run up to options.Version to directory. It never replaces a complete export.
func ExportEvidence(ctx context.Context, cluster *client.Client, directory string, options ExportOptions) (index Index, err error) {
	e := &exporter{layout: layout(directory), ExportOptions: options, client: cluster, versions: cluster, manifests: map[uint32]protocol.Manifest{}}
	if _, err := os.Stat(e.getPath(indexFile)); err == nil {
		return index, fmt.Errorf("%q already holds evidence; choose a new directory", directory)
	}
	for _, name := range []string{manifestDirectory, deltaDirectory, updateDirectory} {
		if err := durable.MakeDirectory(e.getPath(name)); err != nil {
			return index, err
		}
	}
	index, err = e.exportExpiringParts(ctx)
	for attemptCount := 1; protocol.GetCode(err) == protocol.CodeGone && attemptCount < attemptLimit && e.advanceVersion(ctx, attemptCount > 1); attemptCount++ {
		index, err = e.exportExpiringParts(ctx)
	}
	if err != nil {
		return index, err
	}
	// What does not expire comes last.
	if err := e.exportManifests(ctx, 0, index.BaseVersion, nil); err != nil {
		return index, err
	}
	if err := e.exportSpecification(ctx); err != nil {
		return index, err
	}
	index.LastUnsummedRound = max(index.LastUnsummedRound, index.BaseVersion)
	index.KeyEpochs = cluster.GetKeyChain().GetEpochs()
	content, err := json.Marshal(index)
	if err != nil {
		return index, fmt.Errorf("encode %s: %w", indexFile, err)
	}
	return index, durable.WriteFile(e.getPath(indexFile), content)
}

// exportExpiringParts downloads the checkpoint, the deltas and the updates, with their manifests.
func (e *exporter) exportExpiringParts(ctx context.Context) (index Index, err error) {
	index = Index{FormatVersion: formatVersion, Run: e.Run, Version: e.Version, Receipts: e.Receipts}
	if e.Member == 0 {
		source, err := e.client.LeaseBlobs(ctx)
		if err != nil {
			return index, err
		}
		defer source.EndLease()
		e.versions = source
	}
	start := e.findRetainedVersion(ctx, e.Version-min(e.Version, e.RoundCount))
	if err := e.exportManifests(ctx, start+1, e.Version+1, e.manifests); err != nil {
		return index, err
	}
	for ; ; start = e.findRetainedVersion(ctx, start+1) {
		if index.BaseVersion, err = e.exportVersions(ctx, start); protocol.GetCode(err) != protocol.CodeGone || start == e.Version {
			break
		}
	}
	if err == nil {
		index.LastUnsummedRound, err = e.exportUpdates(ctx, start)
	}
	return index, err
}

// advanceVersion reports whether it has replaced the expired e.Version. With needsCheckpointOnly it selects the newest
// checkpoint and no round, because a single download that has begun does not expire, however slow the link is.
func (e *exporter) advanceVersion(ctx context.Context, needsCheckpointOnly bool) bool {
	if e.GetNewestVersion == nil {
		return false
	}
	version, err := e.GetNewestVersion(ctx)
	if err != nil || version <= e.Version { // The caller reports the expiry.
		return false
	}
	if needsCheckpointOnly {
		e.RoundCount = 0
		// The next attempt repeats a request that fails, and handles its error.
		if plan, err := e.client.GetPlan(ctx, e.Run, version, nil); err == nil && plan.BaseVersion > e.Version {
			version = plan.BaseVersion
		}
	}
	e.Version = version
	return true
}

// findRetainedVersion returns the oldest retained version from start on, or e.Version. Later requests report any other error.
func (e *exporter) findRetainedVersion(ctx context.Context, start uint32) uint32 {
	return start + uint32(sort.Search(int(e.Version-start), func(offset int) bool {
		_, err := e.client.GetPlan(ctx, e.Run, start+uint32(offset), nil)
		return protocol.GetCode(err) != protocol.CodeGone
	}))
}

func (e *exporter) exportSpecification(ctx context.Context) error {
	specification, encoded, err := e.client.GetSpecification(ctx, e.Run)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(e.getPath(specificationFile), encoded); err != nil || !specification.HasCoordinateMap() {
		return err
	}
	return saveDownload(e.getPath(coordinateMapFile), func() (io.ReadCloser, error) { return e.client.OpenCoordinateMap(ctx, e.Run, specification) })
}

// exportManifests downloads the manifests of the versions from start to end-1, and adds them to retained unless that is nil.
func (e *exporter) exportManifests(ctx context.Context, start, end uint32, retained map[uint32]protocol.Manifest) error {
	var mutex sync.Mutex
	return runDownloads(ctx, int(end-start), func(ctx context.Context, index int) error {
		manifest, encoded, err := e.client.GetSignedManifest(ctx, e.Run, start+uint32(index))
		if err = cmp.Or(err, manifest.CheckCoverage(e.Member)); err != nil {
			return err
		}
		if retained != nil {
			mutex.Lock()
			retained[manifest.Version] = manifest
			mutex.Unlock()
		}
		return durable.WriteFile(e.getManifestPath(manifest.Version), bytes.TrimSpace(encoded))
	})
}

// exportUpdates downloads the retained updates of the rounds after start, and returns the newest round without them.
func (e *exporter) exportUpdates(ctx context.Context, start uint32) (round uint32, err error) {
	for round = e.Version; e.IncludesUpdates && round > start; round-- {
		updates := e.manifests[round].Updates
		err := runDownloads(ctx, len(updates), func(ctx context.Context, index int) error {
			name := updates[index].Update
			return saveDownload(e.getUpdatePath(name), func() (io.ReadCloser, error) { return e.client.OpenBlob(ctx, name) })
		})
		if protocol.GetCode(err) == protocol.CodeGone {
			break
		}
		if err != nil {
			return 0, err
		}
	}
	return round, nil
}

// exportVersions downloads the newest checkpoint up to version start and every later delta. It returns the version
// of the checkpoint.
func (e *exporter) exportVersions(ctx context.Context, start uint32) (uint32, error) {
	plan, err := e.versions.GetPlan(ctx, e.Run, start, nil)
	if err != nil {
		return 0, err
	}
	if plan.BaseVersion > start {
		return 0, fmt.Errorf("download plan with base version %d does not lead to version %d", plan.BaseVersion, start)
	}
	if err := e.exportManifests(ctx, plan.BaseVersion, start+1, e.manifests); err != nil {
		return 0, err
	}
	return plan.BaseVersion, runDownloads(ctx, int(e.Version-plan.BaseVersion)+1, func(ctx context.Context, index int) error {
		switch manifest := e.manifests[plan.BaseVersion+uint32(index)]; {
		case index == 0:
			return saveDownload(e.getPath(checkpointFile), func() (io.ReadCloser, error) { return e.versions.OpenCheckpoint(ctx, e.Run, plan) })
		case manifest.HasDelta():
			return saveDownload(e.getDeltaPath(manifest.Version), func() (io.ReadCloser, error) { return e.versions.OpenDelta(ctx, manifest) })
		default:
			return nil
		}
	})
}

func saveDownload(path string, open func() (io.ReadCloser, error)) error {
	content, err := open()
	if err != nil {
		return err
	}
	defer content.Close()
	return durable.WriteStream(path, func(writer io.Writer) error {
		_, err := io.Copy(writer, content)
		return err
	})
}

// runDownloads calls task for each index below count, several at a time, until one fails or ctx ends.
func runDownloads(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return task(ctx, index)
		})
	}
	return group.Wait()
}
