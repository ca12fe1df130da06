package member

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"syscall"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// explainError appends the next step to an error whose cause is recognized.
func explainError(err error) error {
	if fix := suggestFix(err); fix != "" {
		return fmt.Errorf("%w; %s", err, fix)
	}
	return err
}

// suggestFix returns what a member's administrator can do about err, or "".
func suggestFix(err error) string {
	switch protocol.GetCode(err) {
	case protocol.CodeRevoked:
		return "the operator has revoked this member, and only a new invitation restores its access"
	case protocol.CodeUnauthenticated:
		return "repeat an interrupted `sparsemerge member rotate-key`; otherwise, as after a restore of the cluster, " +
			"ask the operator for a new invitation and run `sparsemerge member join`"
	case protocol.CodeUnavailable:
		return "the cluster has no quorum at the moment; tell the operator if this lasts"
	default:
	}
	if mismatch, found := errors.AsType[x509.HostnameError](err); found {
		return fmt.Sprintf("the certificate does not name %q: use the coordinator's own name in %s, or ask the operator to add this name", mismatch.Host, ConfigFileName)
	}
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
		return "correct this machine's clock or, if it is right, ask the operator to renew the certificates"
	}
	if operation, found := errors.AsType[*net.OpError](err); found && operation.Op == "proxyconnect" {
		return "the proxy is unreachable: correct HTTPS_PROXY, or proxy in " + ConfigFileName
	}
	if lookup, found := errors.AsType[*net.DNSError](err); found {
		return fmt.Sprintf("make %q resolvable on this machine, or set HTTPS_PROXY if outbound traffic needs a proxy", lookup.Name)
	}
	_, isTransportError := errors.AsType[*url.Error](err)
	switch {
	case errors.Is(err, client.ErrProxyCredentials):
		return "correct the user and password of proxy in " + ConfigFileName + " or, if that is empty, of HTTPS_PROXY: http://user:password@host:port"
	case errors.Is(err, identity.ErrWrongAuthority):
		return "exempt the coordinators from TLS inspection"
	case errors.Is(err, identity.ErrRevoked):
		return "ask the operator to stop that coordinator, or to install its new identity.pem"
	case errors.Is(err, syscall.ENOSPC):
		return "free disk space; `sparsemerge member check` shows how much the run needs"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "nothing listens on that port: ask the operator whether the coordinator is running"
	case isTransportError:
		return "allow outbound TCP to that address in the firewall or proxy, or set HTTPS_PROXY"
	}
	return ""
}
