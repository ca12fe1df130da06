package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// MaximumListedUpdates bounds the manifest that a member downloads in each round, at about 55 kB. Without a bound the
// cost of serving manifests would grow with the square of the member count.
const MaximumListedUpdates = 512

// GetSignedManifest returns the verified manifest of version and the signed bytes, whose digest links the chain.
func (c *Client) GetSignedManifest(ctx context.Context, run protocol.RunID, version uint32) (manifest protocol.Manifest, encoded []byte, err error) {
	err = c.callRoute(ctx, newRequest(protocol.RouteManifest, run, version), func(content []byte) (err error) {
		if manifest, err = protocol.ParseManifest(c.config.ClusterKey, content); err != nil {
			return err
		}
		encoded = content
		return checkManifestVersion(manifest, run, version)
	})
	return manifest, encoded, err
}

// GetMemberManifest is GetManifest for the client of member, except that other members' Updates are omitted
// if the round saved more than maximumUpdates.
func (c *Client) GetMemberManifest(ctx context.Context, run protocol.RunID, version, member uint32, maximumUpdates int) (manifest protocol.Manifest, name digest.Digest, err error) {
	message := newRequest(protocol.RouteManifest, run, version)
	message.isManifest = true
	message.path += fmt.Sprintf("?%s=%d", protocol.QueryMaximumUpdates, maximumUpdates)
	err = c.callRoute(ctx, message, func(content []byte) (err error) {
		if manifest, name, err = protocol.ParseMemberManifest(c.config.ClusterKey, content, member); err != nil {
			return err
		}
		return checkManifestVersion(manifest, run, version)
	})
	return manifest, name, err
}

func checkManifestVersion(manifest protocol.Manifest, run protocol.RunID, version uint32) error {
	if manifest.Run != run || manifest.Version != version {
		return fmt.Errorf("manifest is for run %s version %d, expected run %s version %d", manifest.Run, manifest.Version, run, version)
	}
	return nil
}

// GetManifest returns the verified manifest of version and its digest.
func (c *Client) GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	manifest, encoded, err := c.GetSignedManifest(ctx, run, version)
	return manifest, digest.ComputeSHA256(encoded), err
}

// GetSpecification returns the specification of run, verified against the manifest of version 0, and its encoded form.
func (c *Client) GetSpecification(ctx context.Context, run protocol.RunID) (specification protocol.Specification, encoded []byte, err error) {
	manifest, _, err := c.GetManifest(ctx, run, 0)
	if err != nil {
		return specification, nil, err
	}
	err = c.callRoute(ctx, newRequest(protocol.RouteSpecification, run), func(content []byte) error {
		if actual := digest.ComputeSHA256(content); actual != manifest.Specification {
			return fmt.Errorf("specification has digest %s, expected %s", actual, manifest.Specification)
		}
		encoded = content
		return json.Unmarshal(content, &specification)
	})
	return specification, encoded, err
}

// OpenCoordinateMap streams the coordinate map of run. The last Read fails if the digest differs from the specification's.
func (c *Client) OpenCoordinateMap(ctx context.Context, run protocol.RunID, specification protocol.Specification) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteCoordinateMap, run), specification.CoordinateMap)
}

// GetPlan returns the cheapest way to version for a holder of version *from, or of nothing if from is nil.
func (c *Client) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return c.requestPlan(ctx, run, version, from, url.Values{})
}

func (c *Client) requestPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32, query url.Values) (protocol.DownloadPlan, error) {
	message := newRequest(protocol.RoutePlan, run, version)
	if from != nil {
		query.Set("from", fmt.Sprint(*from))
	}
	if len(query) > 0 {
		message.path += "?" + query.Encode()
	}
	return callJSON[protocol.DownloadPlan](ctx, c, message, nil)
}

// OpenDelta streams the delta of manifest. The last Read fails if the digest differs from the manifest's.
func (c *Client) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteDelta, manifest.Run, manifest.Version), manifest.Delta)
}

// OpenCheckpoint streams the checkpoint of plan. The last Read fails if the digest differs from the plan's.
func (c *Client) OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteCheckpoint, run, plan.BaseVersion), plan.Checkpoint)
}
