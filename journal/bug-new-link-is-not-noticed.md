# A running trainer kept training on the target of a new link in an excluded directory

**Found by** an independent model that tested the member's programs.

**How it showed.** After `ln -s ../Acme Litigation/Acme`, `--print-text` omitted the files of `Acme`, but the trainer sent ten more updates with them in its corpus.

**Cause.** The monitor compared only the files that were read, the real path of `--data` and the patterns. A symbolic link changes none of those.

**Fix.** With exclusions, each check also lists the links below `--data`, and one through which an exclusion [covers a used file](bug-unrelated-link-cancels-upload.md) causes a scan.

**Rejected** without an attempt: a scan at each change of an excluded directory. Every save there would hold back the updates, and a link with an excluded name can be anywhere.

**Cost.** With exclusions, a check of 10,000 local files takes 0.18 to 0.19 s instead of 0.07 to 0.08 s (three runs). It lists the excluded directories too.

**Tests.** The last three of `python/tests/test_corpus_monitor.py`.
