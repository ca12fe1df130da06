# Are the checker and the changed tests as strict as the rules?

Several checks had been loosened after failures. A model that wrote none of them compared each with the documented rule, and planted errors in a private build.

## Planted errors

| Error | Reported by |
| --- | --- |
| An agent uploads nothing after a restart | The checker, as `inclusion`, and two tests' timeouts. Not by the one seeded schedule that was tried, which ends soon after its restart. |
| It uploads nothing once it was on standby | The checker, as `inclusion` |
| It uploads nothing as a substitute | Only `TestStandbyMemberSubstitutesForASilentOne`. That breaks no guarantee, because its own turns save it. |
| It skips the decay of an update without a delta | **Missed** by four fault tests, whose short steps rarely cause such an update. Now `TestAgentsAreSavedFromTheirResidualsAcrossARestart`. |
| It subtracts a saved update without its decay | That test |
| One delta loses 0.1%, in `bench` without faults | The checker, as `conservation`, 32 tasks later |
| `member_count` is the roster's size | The checker, in shifts |
| `member_count` is one too low | **Missed,** because the checker took the larger of it and the roster. Fixed; it now also checks the descriptor's `minimum_updates`. |

Under faults, a round counts against an agent only if its delta was punctual or the round closed early. The first error therefore took about 50 rounds to report.

## The checker's rules

| Rule | Verdict |
| --- | --- |
| Empty rounds after absences | **Too loose, and untested.** It accepted one whenever the present members had left, although others could reach the minimum, and lowered the quorum for members that left after being saved. Both are fixed. It cannot know in which of about two rounds an absence began. |
| A second delta beside an unresolved update | As strict. No rule forbids it, and each coordinate must still match within float32 rounding. |
| Limited weights from a tenth to a hundredth | As documented. The full weight passes only in a limit's first and last round. The exact value depends on secret evidence. |
| Conservation every 32 tasks | As strict, but later: every delta is replayed. Only errors that cancel in between escape. |

## Tests that changed after a failure

| Change | Verdict |
| --- | --- |
| The relay test tried ten blobs | **Weaker.** The old test submitted before the followers were connected. It now waits for that, and requires a relay of the first blob. |
| The removal test counted the stores together | **Weaker.** Only the last store may be empty. The other two are checked again, as is that the coordinator has no payload beside them. |
| Interrupted transfers are not counted | Right. The total is exact, where the first version allowed 50% more. Nothing bounds the interrupted bytes. |
| Long-step tests use `planned_clock` | Right: the assertions are the same, and a substitute is correct. The new fault test covers long steps on the real clock. |
| A restore test waits for its member | Right, with the same assertions. |
| Three store tests use two stores | Right: a single store shares with its coordinator, which has its own test. |
| The supervisor's mock answers after at least 1 ns | As strict. That is simulated time, and no assertion changed. |

## Intermittent tests

| Test | Cause |
| --- | --- |
| `TestConcurrentSubmitsReachEveryReplicaOnce` | [The system's](bug-repeated-submits-starve-replicas.md). Then two of the test's: it compared with a replica that had not caught up, and a replica deletes an offered blob after 10 s without its entry. It now pins the blobs after 5 s. |
| `TestUnresolvedOutboxIsNotReplacedInALaterRound` | CPU time alone: 2M parameters in an instrumented binary take about 40 s of it. Four copies on one core passed 12 of 12 times. Three instrumented ones passed 4 of 6; the others timed out just as the awaited event came. `make test` does not instrument these processes. Unchanged. |
| The agent's crash test | Its 22 agents must reach `minimum_updates` within a deadline of 2 s. With four copies on one core, most rounds close empty, and all copies time out. One copy needs 17 s of CPU time, and two pass on one core. With four, the 88 agents, 16 servers and the proxies saturate it even in empty rounds, and the agents fall 13 versions behind. They also reconnect after their stall timeouts, but a binary with a minute added to those fails alike. Unchanged. |
| The inclusion tests | Not reproduced: 14 of 14 passed, up to eight at once on one core. |
| `TestEvidenceMovesToALaterVersionIfItsOwnExpires` | The test's: it blocked a request while it trained, the client asked another coordinator, and it trained again, without end. Each delta now expires once. |
