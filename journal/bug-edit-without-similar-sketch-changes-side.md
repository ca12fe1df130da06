# An extended file changed its side of the held-out split if its sketch was missing or dissimilar

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader. No release has this bug.

**How it showed.** Of 40 documents of 300 words that got the same 10,000 more, 13 to 20 became held out. Single records with a `"contract"` field moved too.

**Cause.** An edit was recognized only by the two sketches. Such a record has none before the grouping, and the similarity of texts of very different lengths is small.

**Fix.** With the finder's patch, the shingles of the two texts are compared exactly if the sketches show no edit. Its time was not measured.

**Failed attempt.** At first an overlap of 3% sufficed. Another independent model showed that renumbered files with a common heading or prompt then took the sides of their paths.
With its patch, the overlap must be 55%, and a record with another `"contract"` value is no edit.

**Tests.** `test_extended_document_keeps_its_side_without_a_similar_sketch`, and the two tests of renumbered files that follow it.
