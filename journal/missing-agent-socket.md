# A trainer stalled after its agent's socket was deleted

**Finder.** An independent model that tested the member's side.

**Symptom.** After `member/agent.sock` was deleted, the trainer neither made progress nor exited.

**Cause.** `_ensure_agent` did nothing while the agent's process lived.

**Fix.** The trainer restarts its own agent once the address file or the socket has been missing for 10 s. The timeout doubles until a request succeeds, so a slow start can finish.

**Test.** `python/tests/test_missing_agent_socket.py`.
