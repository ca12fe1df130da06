# Members of 0.5.0 wait forever with newer servers

- **Found by** independent models that tested the operator's tools.
- **Shown:** `member evidence` of 0.5.0 never ended, and its trainer never got the result of an earlier run.
- **Open, and no server can fix it:** the request of 0.5.0 has no parameter, `Sparsemerge-Protocol: 2` and `Sparsemerge-Heartbeat: 1`. That is a documented request of 0.6.0, which must get the excerpt.
  A refusal would break such clients, and the whole manifest would show the other members' updates. The changelog tells those members to upgrade.
