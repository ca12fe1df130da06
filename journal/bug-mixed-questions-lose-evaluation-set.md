# Prompts get no evaluation set if half of their clauses have several questions (open)

- **Found by** an independent model that tested the [rejection of overlapping candidates](bug-evaluation-set-is-only-trained-clauses.md).
- **Shown:** no set in three of four runs, as in 0.6.0. Before that rejection, 27 to 36 records were held out.
- **Cause:** over three quarters of the candidates overlap other records, so all are rejected. A higher share would again hold out records whose clause is trained on.
- **Also:** adding `"contract"` gives no set in a corpus that has been scanned, so the remedy now includes deleting it.
