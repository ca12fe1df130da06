# Independent check of a record, for 0.6.0

A model that wrote none of the code wrote a member client, a payload codec and a checker from `docs/protocol.md` and `docs/encoding.md`. It recorded 16 such clients
and two real agents in 8 series, with 3 or 5 coordinators and 131,072 parameters on one busy machine. Each series began on 0.5.0 and was upgraded under load, in three
while one old coordinator was paused. Two later series, with that coordinator down, found no violation either. The checker detects each of 31 errors that were planted in a record.

| Faults | Key epochs | Revoked or replaced coordinators | Restores | Versions, recomputed bit for bit | Merged updates | Receipts | Views | Excerpts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 735 | 325 | 30 | 13 | 2,305 | 24,653 | 46,438 | 91,856 | 12,574 |

The faults were kills, pauses, empty and old disks, and lost runtime markers. Of 81 runs with true, false, missing and minority reports, each had the expected result
or none. None of 11,646 requests with an invalidated key or invitation was accepted.

**Result.** No lost update, and no wrong version, receipt or result. One report was an error of the harness, which replaced a `node.toml` while its node started.
Another was a `stale` update whose resend got `bad_signature` after a reinvitation, as the protocol states; the checker now allows that case.

**What the deleted tests showed.** The record missed the one real fault, because all of its members were there from version 0. The property test of the earlier tally,
ported to the paired evaluation, showed that [a minority could freeze the best version](paired-evaluation.md). Five rules of that evaluation could be removed without
a failure of any unit test, and a new kind of fault had changed every seed's schedule. The schedules are restored, and so are the tests of four of those rules.

**Costs that remain.**

- The wait for an undecided result starts again after each outage. With a fault every few seconds, `run continue` took 258 s and 343 s, and one series ended when it exceeded 400 s.
  Later series inject no fault during that wait.
- Two inflated and negated deltas limit a member until round 72 at the default decay, in the screening fixture. With the discard of 0.5.0 the test required an end before round 40.
- A run that is upgraded on a plateau delivers its best version, because that becomes the start, against which there is no tolerance.

**Not covered:** partitions, power losses, clock steps, private runs, real trainers, and the inclusion bound. An honest client missed at most 9 rounds in a row.
