# Three kinds of refused update have no audit record

- **Found by** an independent model that tested the core.
- **Shown:** an update of a revoked member, and two malformed requests to a store, left no record.
- **Cause:** each is refused before the admission, which writes the records. The first is only counted.
- **Open,** and not attempted.
