# A running coordinator loaded another one's certificate

**Found by** an independent model that tested the operator's commands.

**How it showed.** After the wrong `identity.pem` was copied to a coordinator on the same host, `cluster wait` passed.

**Cause.** A reload compared only the role.

**Fix.** It also compares the name, and otherwise keeps the previous certificate with a warning.

**Test.** One more case of `TestReloadKeepsTheLastValidCertificate`.
