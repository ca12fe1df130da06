# Ctrl-C in a plain PyTorch loop waits for a submission during an outage (open)

**Found by** an independent model that tested the member's programs.

**How it showed.** With the cluster stopped, a loop over `iterate_rounds` exited 35 s after SIGINT, and otherwise after 1.8 s.

**Cause.** `Pipeline.__exit__` skips its wait of 30 s only for `KeyboardInterrupt`. An exception in the loop body reaches the generator as `GeneratorExit`, as `break` does,
and after `break` the previous round's submission must complete.

**Not fixed; no change was attempted.** Only `Member.__exit__` knows the exception. If the wait moved there, a submission would stay active after `break`, concurrently with
`discard_residual`, the next `iterate_rounds` or the exit of the process. Each would need its own wait, and an omission could send training on a withdrawn contract.
That risk outweighs a bounded delay.

**Test.** `test_interrupt_in_the_loop_body_does_not_wait_for_the_submission`, expected to fail.
