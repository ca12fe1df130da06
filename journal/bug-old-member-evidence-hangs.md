# Members of 0.5.0 wait forever with newer servers

- **Found by** independent models that tested the operator's tools.
- **Shown:** `member evidence` of 0.5.0 never ended, and its trainer never got the result of an earlier run.
- **Open:** a fix would be code only for old programs. The changelog tells those members to upgrade.
