# One slice request exhausted a server's memory

**Found by** an independent model that tested the stores. A request of 99 KiB named one payload 1,500 times, and took the leader to 2 GB.

**Cause.** Only the honest caller limited a request's size and concurrency.

**Fix.** The server takes 25 updates, adds no slice beyond 4 MiB, and builds 8 responses at a time for each certificate. The caller already requests omitted slices again. A partitioning is built only for the parameter count of a stored update.

**Tests.** `TestResponseSizeDoesNotGrowWithTheRequest`, `TestOnePeerGetsABoundedNumberOfResponsesAtATime`, `FuzzSliceRequest`.
