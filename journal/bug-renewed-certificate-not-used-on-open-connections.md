# The expiry of a renewed certificate cut the leader off from the stores

- **Found by** an independent model that tested the operator's tools.
- **Shown:** every store was abandoned, and `cluster wait` failed, although all certificates had been renewed in time.
- **Cause:** a pooled connection keeps the client certificate of its handshake, and the stores refused that without closing the connection.
- **Fix:** every server closes a connection whose client certificate has expired. Each such connection still costs one refused request.
- **Test:** `TestConnectionEndsOnceItsClientCertificateIsInvalid`.
