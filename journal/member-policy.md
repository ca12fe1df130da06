# A member's policy

With `--follow`, firms joined a run on another base model with `minimum_updates=1`, which showed each update to all.
Only the Python trainer decided which runs to join, and it compared only the privacy settings.

## Decision

The agent checks signed data before each task, upload and loss: the specification, the round's descriptor, and a new
`disclosure` message with the settings of the later rounds. Each key of `[policy]` that is absent takes its limit from
`first-run.toml`. A member that declines withdraws temporarily, and rejoins when the check passes.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| What is checked | Only the descriptor | No descriptor exists before round 1, or once refusals have left too few members. A member could then not see that the operator has corrected the run |
| How the others continue | Report `idle` | An idle member stays in the roster. If over 40% decline, every round lasts until its deadline of 600 s |
| | The existing withdrawal | It is for good, so an edit of the policy would not bring the member back |
| | Leave only the later rounds | Round 1 opens before an agent has seen the run, and would still last 600 s. The open round now closes at the quorum of those that remain; its minimum stays |
| A derived minimum | Record its value | 40 members give 12 and 36 give 11. Four departures would make all others decline, and each refusal lowers it further |
| | Record its floor, 4 | A run of 400 with a fixed minimum of 4 would pass after one with 20 |
| | Count declining members in the derivation | If 30 of 40 decline, the other 10 can never reach 12 |
| When the first run is recorded | At the first update | A firm that has checked a run and started its trainer would join any replacement |
| Where | `state.db` | The agent continues after its loss, and the next run would become the first |
| | `member.toml` | Writing it drops the comments in the firm's own policy |

So the first run's rule is recorded with its largest roster, and applied to the smaller of that and the current roster.

Another base model or objective counts as disclosing more. Nothing orders models by what they memorize, and another objective reads other records.
A model is identified by its name and, if the first run had one, its revision. A name alone allows every revision, so existing policies keep their meaning. Another adapter layout passes.

## Costs

- An operator who lowers `minimum_updates` for a small consortium after the trainers have started needs one line from each member.
- If every firm demands more than the derived minimum of those that have joined so far, each declines in turn and the roster never grows.
  The operator sees their reasons, and sets `minimum_updates`. Since [decliners count](two-sets-of-members.md), the offer grows anyway: `TestMembersThatDeclineInTurnRaiseTheOfferedMinimum`.
- A firm whose first run is a loose trial has loose defaults, and so has a new directory after a lost disk.

## Mistakes

- The first run was first taken from the settings alone. After an upgrade, the open round has a lower minimum than the converted settings, so members declined their own run.
- The recorded roster first grew without a check. After a change from the derived minimum to an equal fixed one, growth would have caused a refusal.
- The operator first got the whole cause, with the firm's list of allowed models.
- Go matches JSON keys in any case and Python does not, so a struct could have checked another name than the trainer loads. The agent reads maps.
- A mixed objective was compared as one string, so a policy with `"text"` and `"chat"` declined `text+chat`. The kinds are now compared one by one.
