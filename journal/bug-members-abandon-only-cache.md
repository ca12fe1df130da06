# Members left the only cache idle under load

- **Found by** an independent model that tested large clusters.
- **Shown:** 400 x 40M with three coordinators, one aggregator and `link_mbit = 100` left 40% of the uploaded bytes unsaved, with 7,219 retries in six rounds.
- **Cause:** shared by 235 members, the cache is slower than `slowest_link_mbit`. A member left its last cache without asking whether the coordinator was faster.
  The cache then sent 2% of a round's downloads, and the coordinators the rest, on the links that carry the copies. Members whose download took most of the round probably uploaded too late.
  Every retry was such a change of server. Bench's checker reads only one delta a round.
- **Fix:** the last cache is compared with the coordinator, as the others are with each other. It then sends at its link's speed.

  | `bench --cluster --links 5-50 --step-seconds 1 --rounds 4` on loopback, five shared cores | Unsaved | Median download, s | Median round, s | Retries |
  | --- | --- | --- | --- | --- |
  | One aggregator, before | 26, 29% | 27, 27 | 56, 62 | 4,674, 5,487 |
  | After | 15, 18, 19% | 18, 19, 20 | 52, 47, 47 | 2,941, 3,188, 2,845 |
  | Four aggregators, before | 5% | 11 | 50 | 2,896 |
  | After | 5% | 11 | 51 | 1,991 |

- **Test:** `TestMemberReturnsToItsOnlyCacheIfTheCoordinatorIsAsSlow`.

**Still open.** One aggregator misses the goal of 10%. A round's downloads are about 550 MB, which one cache and half of three coordinators' links send in 20 s. The round's plan counts only the uploads.
The leader also still finds a sole aggregator late in three of four rounds, and merges itself. By the code, it has no other session to compare with, so a lag of 1 s suffices, which the coordinators' full links cause.
With four aggregators neither shows.

Scaling down to 400 x 4M at 20 Mbit/s was worse before the fix (53% with one aggregator, 5% with four), and was not repeated.
