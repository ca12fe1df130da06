# Certificates, roles and renewal

**Problem.** Every connection needs mutual TLS. Hundreds of firms must enrol with one command, be revoked at once, and
never deal with an expiry, while a handful of servers must authenticate each other before any replicated state exists.

| Option for members | Cost | Verdict |
| --- | --- | --- |
| Certificates from the cluster's authority | The authority's key is online in every coordinator. Revocation needs a list anyway. 400 firms renew each year | rejected |
| Bearer tokens | The server sees the secret, and the connection is not tied to the key that signs updates | rejected |
| **A self-signed certificate of the member's Ed25519 key, looked up in the roster** | TLS accepts any key, so every handler must authorize | chosen |

Servers, the operator and monitors get P-256 certificates from the authority, with the role in the subject. The key type
tells the two kinds apart, and Prometheus and curl accept P-256 without options (both were tried against a running
cluster). Only certificates that the authority signed enter the verification cache, so outsiders cannot grow it.

**An invitation pins the authority by digest**, which keeps it at about 300 characters; servers send the authority in
their chain. The authority's certificate is public, so the client must verify the chain and the role, not only find the
digest. A test appends the real authority to a foreign chain.

**Wrong guess: `VerifyConnection` can check an IP address.** `ConnectionState.ServerName` is the SNI value, which is
empty for an IP address. A member therefore checks DNS names only. This loses nothing, since any coordinator of the
pinned cluster is as good as another, and `member check` compares IP addresses itself to name a mismatch.

**Bug, found in review: the operator's client checked only the issuer and the host name.** An aggregator on a
coordinator's machine could have answered in its place. Clients that call only coordinators now require that role.

**One file holds the certificate and its key.** With two files, a renewal has a moment in which they do not match.
A node reads the file at most once a second, during a handshake, and keeps its old certificate if the new one is
truncated, expired, from another cluster or for another role. A signal would have needed one more step on each machine.

**Certificates are backdated by a day.** Otherwise a node whose clock is an hour slow refuses a new cluster for an hour.

[Revocation](revocation.md) and [key epochs](key-epochs.md) came later.
