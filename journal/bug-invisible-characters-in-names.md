# Invisible characters stayed in a member's name

- **Found by** an independent model that tested the invitations.
- **Shown:** a pasted zero-width space made a name that could not be typed.
- **Cause:** [deleting them](bugs-operator.md#invisible-characters-of-a-csv-file-became-part-of-a-name) would miss the members of earlier releases.
- **Fix:** the command compares with the stored names: an exact match, else the only one that looks equal, else the name without those characters.
- **Test:** `TestInvisibleCharactersNeitherStayInANameNorCreateASecondMember`.
- **Cost:** one status request per `member invite`. `--members` and `audit` still need the stored name.
