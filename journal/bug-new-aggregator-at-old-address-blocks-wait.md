# A new aggregator at a removed one's address blocked `cluster wait`

- **Found by** an independent model that tested the operator's tools.
- **Shown:** for ten minutes, `status` listed the address twice and advised to remove it.
- **Cause:** the registry is keyed by certificate, and kept the silent record. The status and the operator's commands go by address.
- **Fix:** a silent record is not listed once another certificate has answered at its address. It keeps its exclusion.
- **Test:** `TestAggregatorAtTheAddressOfASilentOneReplacesIt`.
