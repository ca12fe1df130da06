# A full disk was reported as a slow link

**Found by** an independent model that tested the member agent.

**How it showed.** After 35 rounds with a full disk, `last_error` asked for a `slowest_link_mbit` of 0.14 on loopback, and downloads stayed paused long after space was free.

**Cause.** The link's speed was bytes over wall time, and the samples survived failed attempts, so the time between retries counted as transfer time.

**Fix.** A failure that is not a slow transfer discards the measurement. The agent also measures the time in which it does not wait for the cluster.
If that is over half of a slow measurement, it names the machine and goes on downloading.

**Rejected.** Bytes over the time spent in reads: socket buffers fill while the agent computes, so the reported speed would be too high.

**Test.** `TestDiskFailureIsNotReportedAsASlowLink`, `TestSlowMachineIsNotReportedAsASlowLink`.
