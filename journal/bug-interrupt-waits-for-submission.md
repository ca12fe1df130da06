# Ctrl-C in a plain loop waited up to 30 s during an outage

- **Found by** the review of known issues before release 0.7.0.
- **Cause:** a generator gets `GeneratorExit` both after a `break`, which must complete the previous submission, and after an interrupt of its caller's loop body.
- **Fix:** while the rounds run in the main thread, the program's handler of SIGINT is wrapped, and the wait is skipped if it has raised `KeyboardInterrupt` since the last submission.
- **Not taken:** waiting in `Member.__exit__`, which knows the exception. A submission could then reach the agent after `discard_residual`.
- **Test:** `test_leaving_the_loop_body_waits_for_the_submission_unless_interrupted`. Its predecessor chose the round by its number, which a slow start can skip.
