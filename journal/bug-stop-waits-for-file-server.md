# A stop signal waited for a blocked check of the contracts

**Found by** a model that reviewed the trainer's fixes.

**How it showed.** With a check that blocks, as on an unreachable file server, the trainer did not exit after SIGTERM.

**Cause.** The cleanup joined the monitor's thread, and a repeated signal does not interrupt cleanup code.

**Fix.** After a stop signal, the daemon thread is not joined. A timeout on every join was rejected: a late thread could start a hold that no scan ends.

**Test.** `test_stop_signal_does_not_wait_for_a_blocked_check`.
