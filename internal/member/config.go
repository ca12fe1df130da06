// Package member implements a member's part of the protocol: enrolment, and the agent that stands between the trainer
// and the cluster. The agent owns the residual, the outbox and the verified versions in one member directory.
package member

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

// File names in a member directory. ConfigFileName and KeyFileName are the member's identity.
const (
	ConfigFileName = "member.toml"
	KeyFileName    = "member.key"

	// pendingKeyFileName holds a new key from before the cluster learns it until the cluster has confirmed it.
	pendingKeyFileName  = "member.key.pending"
	databaseFileName    = "state.db"
	addressFileName     = "agent.address"
	tensorDirectoryName = "tensors"
)

// formatVersion is the version of the configuration file.
const formatVersion = 1

// lowestBandwidthLimitMbit still carries an upload at the 16 KiB/s that the protocol requires.
const lowestBandwidthLimitMbit, highestBandwidthLimitMbit = 0.2, 1_000_000

// Config is the content of ConfigFileName.
type Config struct {
	FormatVersion int           `toml:"format_version"`
	Member        uint32        `toml:"member"`
	Name          string        `toml:"name"`
	Coordinators  []string      `toml:"coordinators" comment:"The agent keeps this list up to date."`
	Proxy         string        `toml:"proxy"        comment:"URL of an HTTP CONNECT proxy. If empty, HTTPS_PROXY and NO_PROXY apply."`
	Authority     digest.Digest `toml:"authority"    comment:"The cluster's identity, pinned by the invitation."`
	ClusterKey    PublicKey     `toml:"cluster_key"`

	// TrainingWindows is empty if the member may train at any time. BandwidthLimitMbit, unless 0, applies to each direction.
	// Both are omitted at their defaults, because TOML refuses a key that the user adds a second time.
	TrainingWindows    []TrainingWindow `toml:"training_windows,omitempty"     comment:"Local times at which the member trains, such as ['Mon-Fri 19:00-07:00', 'Sat-Sun']. If empty, always."`
	BandwidthLimitMbit float64          `toml:"bandwidth_limit_mbit,omitempty" comment:"The agent's highest speed in each direction, in Mbit/s. 0 is no limit."`

	// ExtraStallSeconds keeps a link that delivers in bursts from being taken for a failed server, which costs a repeated
	// transfer. It is 0 because it delays each failover; see journal/pipelined-rounds.md.
	ExtraStallSeconds uint8                `toml:"extra_stall_seconds,omitempty"`
	Revocations       protocol.Revocations `toml:"revocations,omitempty" comment:"Revoked certificates. The agent keeps this table up to date."`
	// Policy is the last table, so that a line that the user appends to the file belongs to it.
	Policy Policy `toml:"policy,omitempty"`

	// keys has the epochs of identity.ClusterKeyFile, which a member directory gets with the first rotation.
	keys    protocol.KeyChain
	content []byte // of the file
	// timeZone is that of TrainingWindows, and nil without any.
	timeZone *time.Location
}

// GetKeyChain returns the cluster's signing keys, as far as the directory has them.
func (c Config) GetKeyChain() protocol.KeyChain {
	c.keys.ClusterKey, c.keys.Authority = c.ClusterKey[:], c.Authority
	return c.keys
}

// PublicKey is an Ed25519 public key whose text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("key %.80q is not %d hexadecimal digits", text, 2*len(k))
	}
	*k = PublicKey(decoded)
	return nil
}

// ErrNotJoined reports a directory without a completed enrolment.
var ErrNotJoined = errors.New("not a member directory; run `sparsemerge member join INVITATION` first, or correct --directory")

// LoadConfig reads the configuration of a member directory.
func LoadConfig(directory string) (Config, error) {
	loaded, err := readConfigFile(directory, nil)
	if err != nil {
		return loaded, err
	}
	if loaded.keys, err = identity.LoadKeyEpochs(directory, loaded.GetKeyChain()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return loaded, fmt.Errorf("%w; restore the file, or delete it and the agent downloads it again", err)
	}
	return loaded, nil
}

// readConfigFile also reads the time zone, which can change while the file does not.
func readConfigFile(directory string, previous *Config) (Config, error) {
	loaded, err := parseConfigFile(directory, previous)
	if err != nil || len(loaded.TrainingWindows) == 0 {
		return loaded, err
	}
	if loaded.timeZone, err = loadLocalTimeZone(); err != nil {
		return loaded, fmt.Errorf("%s: training_windows needs the local time: %w", filepath.Join(directory, ConfigFileName), err)
	}
	return loaded, nil
}

// parseConfigFile does not parse the file again if it still has the content of previous, which may be nil.
func parseConfigFile(directory string, previous *Config) (Config, error) {
	path := filepath.Join(directory, ConfigFileName)
	content, err := config.ReadText(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Config{}, fmt.Errorf("%s: %w", directory, ErrNotJoined)
	case err != nil:
		return Config{}, err
	case previous != nil && bytes.Equal(content, previous.content):
		return *previous, nil
	}
	loaded := Config{content: content}
	switch err := config.DecodeTOML(path, content, &loaded); {
	case err != nil:
		return loaded, err
	case loaded.FormatVersion != formatVersion:
		return loaded, fmt.Errorf("%s: format_version is %d, but this release reads only %d", path, loaded.FormatVersion, formatVersion)
	case loaded.BandwidthLimitMbit != 0 && !(loaded.BandwidthLimitMbit >= lowestBandwidthLimitMbit && loaded.BandwidthLimitMbit <= highestBandwidthLimitMbit):
		return loaded, fmt.Errorf("%s: bandwidth_limit_mbit is %g, expected %g to %d, or 0 for no limit", path, loaded.BandwidthLimitMbit, lowestBandwidthLimitMbit, highestBandwidthLimitMbit)
	case len(loaded.Coordinators) == 0:
		return loaded, fmt.Errorf("%s: coordinators is empty, expected a list of host:port", path)
	}
	if err := errors.Join(checkProxy(loaded.Proxy), loaded.Policy.validateFields()); err != nil {
		return loaded, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// checkProxy does not quote the URL in its error, because the URL may contain a password.
func checkProxy(proxy string) error {
	if proxy == "" {
		return nil
	}
	if parsed, err := url.Parse(proxy); err != nil || parsed.Host == "" || !slices.Contains([]string{"http", "socks5"}, parsed.Scheme) {
		return errors.New("proxy is not a URL of the form http://[user:password@]host:port or socks5://host:port")
	}
	return nil
}

func (c Config) saveConfig(directory string) error {
	return config.WriteTOML(filepath.Join(directory, ConfigFileName), c)
}

// clientOptions adjust a client. The zero value retries until the context ends.
type clientOptions struct {
	experiment   string
	attemptLimit int
	onFailure    func(address string, err error)
	dialContext  func(ctx context.Context, network, address string) (net.Conn, error)
	// lockedDirectory, if set, receives each new key epoch.
	lockedDirectory string
}

func (c Config) newClient(key ed25519.PrivateKey, options clientOptions) (*client.Client, error) {
	transport := client.TransportOptions{Proxy: c.Proxy, UseEnvironmentProxy: true, DialContext: options.dialContext}
	revocations := new(identity.RevocationList)
	revocations.AddRevocations(c.Revocations)
	revocations.AddRevocations(c.keys.GetNewestEpoch().Revocations)
	httpClient, cacheHTTP, err := client.NewMemberHTTP(key, c.Authority, revocations, transport)
	if err != nil {
		return nil, err
	}
	storeKeys := func(keys protocol.KeyChain) error { return identity.StoreKeyChain(options.lockedDirectory, keys) }
	if options.lockedDirectory == "" {
		storeKeys = nil
	}
	return client.NewClient(client.Config{
		HTTP: httpClient, CacheHTTP: cacheHTTP, Coordinators: c.Coordinators, Keys: c.GetKeyChain(), StoreKeys: storeKeys,
		Experiment: options.experiment, AttemptLimit: options.attemptLimit, OnFailure: options.onFailure, AddRevocations: revocations.AddRevocations,
		ExtraStallTime: time.Duration(c.ExtraStallSeconds) * time.Second,
	}), nil
}

// NewClient returns a client with the identity in a member directory. It does not lock the directory.
func NewClient(directory string) (*client.Client, error) {
	loaded, key, err := loadIdentity(directory)
	if err != nil {
		return nil, err
	}
	return loaded.newClient(key, clientOptions{})
}

func loadIdentity(directory string) (Config, ed25519.PrivateKey, error) {
	loaded, err := LoadConfig(directory)
	if err != nil {
		return loaded, nil, err
	}
	key, err := readKey(filepath.Join(directory, KeyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; repeat `sparsemerge member join`, with a new invitation if the key is lost", err)
	}
	return loaded, key, err
}

// lockDirectory excludes every other agent and every command that changes the directory.
func lockDirectory(directory string) (io.Closer, error) {
	lock, err := durable.LockDirectory(directory)
	switch {
	case errors.Is(err, durable.ErrLocked):
		return nil, fmt.Errorf("%w; stop the agent or trainer that uses it, or give each member its own directory", err)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: %w", directory, ErrNotJoined)
	}
	return lock, err
}

// liveConfig is the last valid content of ConfigFileName that the agent has read.
type liveConfig struct{ atomic.Pointer[Config] }

// isOutsideWindow reports whether training_windows forbids tasks and downloads now.
func (c *liveConfig) isOutsideWindow() bool {
	current := c.Load()
	isOpen := func(window TrainingWindow) bool { return window.containsTime(time.Now().In(current.timeZone)) }
	return len(current.TrainingWindows) > 0 && !slices.ContainsFunc(current.TrainingWindows, isOpen)
}
