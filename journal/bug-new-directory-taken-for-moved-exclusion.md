# A new client's directory was taken for a moved exclusion

- **Found by** an independent model that tested the data connectors.
- **Shown:** after an excluded directory was deleted, each new one with the same terms of business was withheld.
- **Cause:** one file with an old name and text proved a move.
- **Fix:** a move needs most files of the old directory, or several that are most of the new one. A text that a known directory has under the same name does not count.
- **Test:** `test_standard_document_does_not_make_a_new_directory_the_successor_of_a_deleted_one`.
