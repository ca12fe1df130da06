# Replacing the signing key

**Problem.** Every coordinator's directory held the only key that members and `verify` trusted. A revocation ended the certificate,
but the directory could forge evidence, and deceive any newly invited member, for the life of the cluster. A known-bug test showed it.

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

## How the private key reaches the coordinators

| Option | Flaw |
| --- | --- |
| A file that the operator copies | The rotation waits for every machine, and the run stops if it comes first |
| Sealed with HPKE to each certificate, in the replicated state | `renew` and `add-aggregator` reissue all certificates in the cluster directory, so the operator does not know which one a machine has. A coordinator that is down or renewed needs a peer to seal it again. A backup and a copied directory together open it offline |
| Sealed to a key that only a revocation changes | Existing directories have none, and every copy from before a renewal opens it |
| A route that returns it to any coordinator's certificate | A copied directory that nobody has noticed gets it with one request |
| **Sent over mutual TLS to the addresses in the membership, and stored in the data directory** | The key is outside the log, so the operator must store it on a majority before the epoch is committed |

A coordinator that lacks the key asks its peers, which answer at its address and not in the response. A peer sends only the key of an epoch that it has
applied, and so after every earlier revocation. If every copy is lost, another rotation repairs the cluster, because nothing needs an old private key.

**Wrong guess: only the newest key matters.** The checksums of a round's updates used a secret derived from the signing key, and a rotation comes in the
middle of a round. The first draft kept and forwarded two keys. The replacement of a cluster's only coordinator could then lose the older one, and stall the round permanently.
The secret is now random per round and part of the state, which also ends a revoked coordinator's knowledge of it.

## Where an epoch starts

The authority is on the operator's machine, and must sign the last manifest before the next one exists.

| Option | Flaw |
| --- | --- |
| The cluster opens no round until the operator has signed | An interrupted command stalls the run, and a revocation waits up to ten minutes for the round |
| Commit only before a round's first saved update | Pipelined rounds may have no such interval |
| The old key also finishes the open round | The authority has not signed the last manifest, and the thief can forge one more version |
| **Sign the newest manifest, and commit only if it is still the newest** | The open round has receipts of both keys |

That flaw is harmless: a live client accepts only the newest key, and in evidence a receipt either agrees with the manifest or fails the verification.
The commit also compares the revocations, or a coordinator that is revoked between the distribution and the commit would keep the new key.
A publication names its epoch, and the leader signs it again if a rotation came first.

An epoch lists the last manifest of every run, so a run that no epoch lists belongs to the newest key, and runs need no order.

## Restores

A backup, and a cluster directory of the same age, can lack epochs that members know. With consecutive numbers or a hash chain, the restored cluster
would fork the chain, and members would have to refuse it. So the number is the time, each epoch names the key that it replaces, members keep the union, and **every restore
ends with a rotation**. Nothing is merged, and no private key has to survive.

The cost is that versions after the backup look like a thief's continuation, because the authority has signed neither. An epoch that left the old key's end open would
accept a forged run forever. `verify` therefore refuses them unless `--as-of` states when the evidence was exported.

**Wrong guess: `--as-of` can drop the later epochs.** A member's directory also has receipts of the later keys, and those failed. It now adds trust in one key instead.

## Found on the way

- An excerpt only claims its manifest's digest. A replaced key could sign a false excerpt with the true digest, which passes the comparison with the epoch.
  Agents therefore accept excerpts only from the newest key, and `verify` reports `is_forgeable`.
- The epoch alone did not protect a newly invited member: a view without a descriptor is unsigned, and could name a forged version from before the rotation.
  The epoch therefore also states the revocations, and the invitation names the epoch, so that member refuses the thief's certificate.
- A rotation that is due after every earlier revocation would have run during the upgrade, and cut off the agents of 0.5.0. Only a revocation after the upgrade makes it due.

## Cost

`cluster rotate-key` with three coordinator processes and no run, on a shared machine at a load average of about 50 (115 for the first column). Medians of 20 commands, from one series of 300 each.

| Earlier epochs | Each epoch verified at each step | Known epochs skipped |
| --- | --- | --- |
| 0 to 19 | 0.09 s | 0.05 s |
| 280 to 299 | 0.90 s | 0.11 s |

An epoch takes about 350 bytes of `cluster-key.pem` without a run. A view carries only its number.

The first run of `TestSigningKeyRotatesUnderLoadAndFaults` committed 71 epochs in 65 rounds under 11 faults, with every second command limited to a random time below 30 ms.
The history checker found no violation, and the evidence verified.
