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

// GetSignedManifest returns the verified manifest of version and the signed bytes. A member gets only its excerpt.
func (c *Client) GetSignedManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, []byte, error) {
	manifest, _, encoded, err := c.requestManifest(ctx, run, version)
	return manifest, encoded, err
}

func (c *Client) requestManifest(ctx context.Context, run protocol.RunID, version uint32) (manifest protocol.Manifest, name digest.Digest, encoded []byte, err error) {
	parse := func(content []byte) error {
		verified, err := protocol.ParseManifest(c.GetKeyChain(), content)
		if err != nil {
			return err
		}
		if verified.IsExcerpt() && verified.IsForgeable {
			return fmt.Errorf("the excerpt of version %d is signed with a replaced key", verified.Version)
		}
		manifest, name, encoded = verified.Manifest, verified.Digest, content
		return checkManifestVersion(manifest, run, version)
	}
	if view := c.excerptView.Load(); view == nil || view.Run != run || view.Version != version || parse(view.Excerpt) != nil {
		message := newRequest(protocol.RouteManifest, run, version)
		message.isManifest = true
		err = c.callRoute(ctx, message, parse)
	}
	return manifest, name, encoded, err
}

func checkManifestVersion(manifest protocol.Manifest, run protocol.RunID, version uint32) error {
	if manifest.Run != run || manifest.Version != version {
		return fmt.Errorf("manifest is for run %s version %d, expected run %s version %d", manifest.Run, manifest.Version, run, version)
	}
	return nil
}

// GetManifest returns the verified manifest of version and its digest. A member gets only its excerpt.
func (c *Client) GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	manifest, name, _, err := c.requestManifest(ctx, run, version)
	return manifest, name, err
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

// ReadCoordinateMap returns the verified coordinate map of run.
func (c *Client) ReadCoordinateMap(ctx context.Context, run protocol.RunID, specification protocol.Specification) ([]byte, error) {
	content, err := c.OpenCoordinateMap(ctx, run, specification)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

// GetPlan returns the cheapest way to version for a holder of version *from, or of nothing if from is nil.
func (c *Client) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return c.requestPlan(ctx, run, version, from, url.Values{})
}

// GetCompressedPlan is GetPlan, but may name a compressed checkpoint.
func (c *Client) GetCompressedPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return c.requestPlan(ctx, run, version, from, url.Values{protocol.QueryCompressed: {"true"}})
}

func (c *Client) requestPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32, query url.Values) (protocol.DownloadPlan, error) {
	return callJSON[protocol.DownloadPlan](ctx, c, addLocalVersion(newRequest(protocol.RoutePlan, run, version), from, query), nil)
}

// GetPreviewStep returns the first step to the newest preview for a holder of the preview of *from, or of nothing if from is nil.
func (c *Client) GetPreviewStep(ctx context.Context, run protocol.RunID, from *uint32) (protocol.PreviewStep, error) {
	return callJSON[protocol.PreviewStep](ctx, c, addLocalVersion(newRequest(protocol.RoutePreviewPlan, run), from, url.Values{}), nil)
}

func addLocalVersion(message request, from *uint32, query url.Values) request {
	if from != nil {
		query.Set("from", fmt.Sprint(*from))
	}
	if len(query) > 0 {
		message.path += "?" + query.Encode()
	}
	return message
}

// OpenDownload streams the blob of a preview step or a compressed checkpoint. The last Read fails if its digest differs.
func (c *Client) OpenDownload(ctx context.Context, run protocol.RunID, blob protocol.BlobReference) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteDownload, run, blob.Digest), blob)
}

// OpenDelta streams the delta of manifest. The last Read fails if the digest differs from the manifest's.
func (c *Client) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteDelta, manifest.Run, manifest.Version), manifest.Delta)
}

// OpenCheckpoint streams the checkpoint of plan. The last Read fails if the digest differs from the plan's.
func (c *Client) OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	if plan.IsCompressed {
		return c.OpenDownload(ctx, run, plan.Checkpoint)
	}
	return c.openDownload(ctx, newRequest(protocol.RouteCheckpoint, run, plan.BaseVersion), plan.Checkpoint)
}
