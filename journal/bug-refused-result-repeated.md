# A refused result was requested without end

**Found by** an independent model that read the fixes to the agent. It found no trigger, so the test injects the refusal.

**How it showed.** If the agent kept refusing the result of the current, finished run, the Python API repeated the request without a message.

**Cause.** It took each refusal for an extension, and got the same finished task again.

**Fix.** A refusal after the repetition of the same finished task raises an error with the agent's message.

**Test.** `test_permanently_refused_result_ends_the_loop_with_its_cause`.

**A lead that was no bug.** A lagging replica causes no such refusal, because the result and the view are both read behind a linearizable barrier:
`TestLaggingCoordinatorDoesNotRefuseTheResultOfAFinishedRun`. The one failure that suggested it probably came from a test that asked after the last update was saved, but
before its version was published.
