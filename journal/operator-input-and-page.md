# Member lists and the status page

## Member lists

**Problem.** The list of firms comes from a spreadsheet, and its contract count becomes a weight. A misread `120.000`
makes a firm a thousand times too light, and nothing would ever report it.

The reader looks for the header under each of four delimiters, which also skips title rows. It refuses what it would have
to guess: a lone separator that could be the decimal mark, two columns that could be the name, more cells than the header
has (an unquoted `120,000`), and a row named "Total". Nobody is invited unless every row is valid.

Of 67 generated variants of one file, none was silently misread, 16 were rightly refused with their line, and 2 ordinary
ones were refused: CR line ends and `2.000000E+06`. I had refused exponents on purpose, as rounded displays, but R writes
exact round numbers that way. Both are accepted now. Legacy code pages are refused with the remedy, not detected.

## The status page

**Problem.** The page must be behind the operator's authentication, which is a client certificate.

| Option | Verdict |
| --- | --- |
| Import the certificate and the authority into the browser | The browser would trust that authority for every site, and hold a key with full control |
| A password on the coordinator | A second way in, on the port that faces the internet |
| **A loopback proxy that holds the certificate** | chosen; it forwards only the page's files, and fails over |

The token is in the path, not in a cookie, because browsers send cookies to every port of 127.0.0.1. The page builds
text nodes only, under a content security policy with Trusted Types, so an assignment to `innerHTML` would throw.

Found in Chromium and in its screenshots:

- The chart's ticks became NaN while a full-page screenshot was taken: the tick count was the width over 90, with no
  minimum. The test fails on any console error, which is how it showed.
- Without a quorum the page still showed a green "running", and advised `replace-coordinator`, which needs a quorum.
- (Found by a test under load.) For some milliseconds after `run create` or `run resume`, a run is `waiting` for the
  leader, not for members. The commands printed that state, and the page warned about it. Both now tell the two apart.
- "Suspended" had one colour in the grid and another in the table.
