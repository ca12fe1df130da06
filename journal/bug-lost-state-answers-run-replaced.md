# A recreated `state.db` made the agent report another run

**Found by** an independent model that tested the member agent through its socket.

**How it showed.** `GET /v1/start` answered 409 in a running run, and the trainer would have delivered its own weights.

**Cause.** The request was compared with the stored run, which is empty until the agent enters the run again.

**Fix.** It waits until the stored run is the view's.

**Test.** `TestRecreatedStateDoesNotReportAnotherRun`.
