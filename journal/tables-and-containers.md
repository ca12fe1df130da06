# Tables, containers and S3

## Problem

Firms keep contracts in exports, archives, mailboxes and buckets. A share also has backups, billing tables and private email, which 0.5.0 reported as unsupported, and which an upgrade must not begin to train on.

## The default

| Option | Verdict |
| --- | --- |
| Read each table with a column `text` | Accounting and chat exports have one too |
| Quarantine only for upgraded members | A new member's share has the same backups, and the corpus that shows an upgrade may be deleted |
| A flag that enables formats | It would approve every later backup too |
| **Quarantine, unless `--data` names the file** | Chosen. One rule, with the existing review. A doubtful file inside a container has its own key, so approving an archive approves no redline |

A quarantined table or large archive is read only up to its first contract.

## Libraries

`csv`, `json`, `zipfile` and `email` are in the standard library. `pyarrow` and `s3fs` are extras.

- **ijson was tried** for JSON arrays. It refuses the `NaN` that Python writes for a missing number, and its errors quote the text, which may be excluded. `raw_decode` on a buffer takes 15 lines.
- `csv.Sniffer` was not used, because prose has every delimiter. The header row decides, which also finds it below a title. A row with another number of cells is refused, because a pattern could miss its client.
- **Wrong guess:** any name that ends in `content` is a text column. With the wrong delimiter, the whole header `body,content` is one, and the whole row was trained on.
- A partitioned Parquet data set has its `client` only in the names of directories, so those are fields too.

Of 60 variants of a CSV file and 43 of a JSON file, as editors and spreadsheets save them, none was misread silently. Before the change from ijson, 18 were rejected with a message, all of them incomplete or malformed, or with `NaN`.

## Archives

The declared sizes are checked before anything is extracted, and a nested archive gets its share of its parent's limit, so that nesting multiplies nothing. Only stored and deflated members are read, because `zipfile` bounds only those.
One job per archive would exceed the timeout of a file with a few thousand PDF files, so each member of an archive above 1 MiB is a job of its own. A new pattern parses only the members that it matches.

## S3

| Option | Verdict |
| --- | --- |
| A local mirror | It stores the excluded files in the member directory. Not built |
| A prefix as one container | Any change would read everything again. Not built |
| **Paths below `/s3:`, with the status from one listing** | Chosen. The walk, the exclusions and the monitor are those of local files |

A listing takes one request per 1,000 objects, and precedes each update, so a prefix with millions of objects slows the rounds. That was not measured, and neither was AWS itself:
the tests use a mock, and a trainer on a running cluster read, excluded and withdrew objects of moto.

[The guide](../docs/contracts.md#the-corpus) has the times. Fingerprints and SQLite dominate them: 30 to 33 s for JSON Lines, 31 to 32 s for JSON, 31 to 36 s for CSV and 31 to 34 s for Parquet.
