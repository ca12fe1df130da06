# Bugs in exclusions

Most came from tracking excluded files by names, sizes and times. An exclusion [now follows the text](exclusion-by-content.md).
Each entry describes the code of its time. Independent models found most of these bugs.

## An excluded directory that was copied or moved during a scan was read

**How it showed.** While the first scan read other files, an excluded directory was copied, or moved to another file system. The trainer trained on all its files without a warning.

**Cause.** Only the first walk compares a file's traits with those of the covered files. The second one lists each directory as the readers advance, which can be hours later,
and accepted files that the first one had never seen.

**Fix.** The first walk keeps a hash of the real path, birth time, size and modification time of each file that it compares. The second one reports every other file as skipped.
The rules that recognize copies and moves are unchanged, and nothing new is stored.

**Rejected** without an attempt.

| Option | Reason |
| --- | --- |
| Comparing traits in the second walk | It duplicates the rules, and telling a copy from a move or an original takes a complete walk. |
| Comparing the change time with the start of the scan | A share that is mounted during the scan has old files, and the server's clock can differ. |
| The change time, inode or device in the hash | A change of permissions or a new mount would withdraw every contract. |

**Cost.** 8 bytes of memory and two hashes per file. With an exclusion, an ordinary file that is added, moved or edited during a scan waits for the next start.
That includes the files of a running trainer, which [no longer reads a skipped file again](bugs-exclusions.md#reading-returned-files-again-leaked-a-withdrawn-contract-and-stalled-a-trainer).

**Limit.** A file could still be [overwritten between its listing in the second walk and its read](bugs-exclusions.md#a-file-that-was-overwritten-with-an-excluded-one-just-before-its-read-was-used).

**Tests.** `python/tests/test_changes_during_scan.py`.

## An edit of an excluded file stopped the trainer if it had a copy

**How it showed.** A copy was reported, and the covered file was edited. Each later scan and start failed, and named the copy as a moved file.

**Cause.** Each trait that had left the covered files counted as a move.

**Fix.** An exclusion records which path had which trait. If that path holds an edited file now, the trait becomes that of a copy.

**Cost.** 16 to 24 bytes per version of a covered file.

**Limit.** The deletion of the covered file or an outage of its share still stops the trainer. Both look like the end of a move between file systems,
whose other files would be read, which `test_move_between_file_systems_stops_training_and_review` forbids.

**Tests.** `test_copy_of_an_earlier_version_is_not_read_and_does_not_stop_a_scan`. `test_reported_copy_does_not_stop_a_scan_during_an_outage_of_the_covered_file` is expected to fail.

## A copy of an edited excluded file was read

**How it showed.** Two of four files in an excluded directory were edited, and the directory was copied before the next scan. Their copies were trained on, without a report.
Copies of an edited copy had the same bug.

**Cause.** Only the traits of earlier scans identified a copy. Two files with a new trait counted as an original and its excluded backup.

**Fix.** `documents/edited_files.py` collects the new traits of files that an exclusion already had. The other files with such a trait are copies, unless one of them is
older than the covered version, or has the identity or relative path of an earlier original. If there are any, the walk is repeated with those traits known.

| Rejected without an attempt | Why |
| --- | --- |
| Deciding by `name_traits` | An outage of the originals' share adds their names, so the next backup would exclude them. |
| Marking the covered path as a backup | A draft that began as a copy of a template would never be protected. |
| Times alone | A `chmod` or a mirror of the share changes their order. |

**Cost.** Together with the fixes for [reported paths](bugs-exclusions.md#a-file-that-a-scan-had-reported-as-excluded-was-read-after-a-save) and [earlier versions](bugs-exclusions.md#an-edit-of-an-excluded-file-stopped-the-trainer-if-it-had-a-copy),
listing 15,000 files and their excluded backup took 2.9 to 3.3 s of CPU instead of 1.8 to 2.0 s in three alternating runs. `covered-files.sqlite` had 1.7 MB instead of 0.7 to 1.3 MB. Its schema is unchanged.

**Limit.** A copy is read if no scan has seen the covered file before, or if it overwrites an earlier original, which includes any used file that had a covered file's name.

**Failed attempts** at those two limits, both undone.

| Attempt | Result |
| --- | --- |
| A new covered file that was written in a known directory is the source of each later file with its size and time | The copy was left out if a clock tick separated the two. But so was a new export that is written to an excluded archive and published by `cp -p`, which ends a trainer without other contracts. The operations are the same: `test_export_that_is_published_from_an_excluded_archive_is_read`. |
| The identity and path of an earlier original spare nothing | The overwriting copy was left out, but 16 cases lost an original. Editing the covered file and copying it over its namesake leaves the same metadata as editing the namesake, backing it up and changing its mode: `test_original_of_an_updated_backup_is_read`. |

**Tests.** `python/tests/test_edited_exclusions.py`. 150 seeded sequences of edits, copies, backups and outages, with and without birth times, revealed nothing and lost no original.
`test_copy_of_a_covered_file_that_no_scan_has_seen_is_not_read` and `test_copy_of_an_edited_file_that_overwrites_a_file_with_its_name_is_not_read` are expected to fail.

## A copy of an excluded file that was moved and saved was read

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** Between two scans, `Litigation/Open` became `Litigation/Closed`, a save replaced a file in it, and that file was copied to `Sales`. The copy was read without a report.

**Cause.** The exclusion knew neither the inode nor the path, so the covered file looked like a new backup of the copy.

**Fix.** Such a file counts as edited if only the exclusion had its name at the last scan, and its directory has moved or fewer known files have that name than then.
Because the rule for edits has [excluded originals](bugs-exclusions.md#a-used-file-was-excluded-once-its-content-replaced-an-excluded-file), this one omits each name that an original has had, and spares each file that was born before the covered one.

**Cost.** 8 bytes for each covered file that repeats a name.

**Check.** In 400 seeded histories of edits, rotating backups, exports and outages, half without birth times, no scan lost a contract or stopped earlier than with `86a0f95`.

**Limit.** A renamed copy of a file in a new directory is read. It leaves the same metadata as an export that replaces a dated directory of an excluded archive and is published by a copy.

**Tests.** `test_copy_of_a_covered_file_that_was_moved_and_saved_is_not_read` and the four tests after it, in which that case is expected to fail.

## A mount whose every request timed out halved the updates

**Found by** an independent model that checked the [fix for hung mounts](bugs-scans.md#a-hung-mount-let-a-withdrawn-contracts-update-leave-and-blocked-stop-signals).

**How it showed.** Each request to a FUSE mount in an excluded directory failed after 10 s. A trainer saved 5 updates in 210 s, and 10 with `86a0f95` (two runs each).

**Cause.** Every check blocked, so every check ran twice. The blocked access also let the [heartbeat](bugs-exclusions.md#a-trainer-that-was-paused-alone-let-its-agent-send-training-on-removed-contracts) expire, which held the updates for two more checks.

**Fix.** A check is not repeated if the previous one blocked too. The thread that waits for the check renews the heartbeat, because it has its own hold for a blocked access. The same trainer saved 9 updates.

**Limit.** Beside such a mount, a change during the blocked access can wait for the next check, as it could during the repeated one.

**Tests.** `test_check_is_not_repeated_if_the_previous_one_blocked_too` and `test_heartbeat_continues_during_the_hold_of_a_blocked_check`.

## An excluded snapshot excluded the whole share

**Found by** an independent model that checked the fixes to exclusions.

**How it showed.** On Btrfs, `--exclude '.*'` with a snapshot in `.snapshots`, or `--exclude Backup` with one in `Backup/.snapshots`, left no contract
to train on. Release 0.4.0 read them.

**Cause.** A file's identity is its inode and birth time, and a snapshot has the same ones. The device is no part of it, because it changes with a mount.

**Fix.** Another device may be a snapshot if it is in a directory with a skipped name, or has the identity of `--data` or one of its parents. Its identities are recorded only if no uncovered file or directory has them.
That includes the target of a link within the snapshot.

**Limit.** A snapshot of a subdirectory below an ordinary name still covers the current files, with a report. Its metadata is also that of an excluded
subvolume whose snapshot is not excluded, so sparing the other side could read excluded files. ZFS and file servers were not available.

**Tests.** `test_covered_snapshot_does_not_cover_the_current_files`, `test_link_within_a_covered_snapshot_does_not_cover_the_current_target` and
`test_snapshot_with_an_ordinary_name_does_not_cover_the_current_files`, whose case of a
subdirectory is expected to fail.

## A line of `exclusions.txt` that matched nothing was ignored

**How it showed.** A contract stayed in the corpus if its line had a byte order mark, a trailing space or a typing error.

**Cause.** Lines were not trimmed, and every stored line was exempt from the check that a pattern matches, because its files may have been deleted.

**Fix.** Lines are trimmed. The scan [records](bugs-exclusions.md#links-moves-and-other-start-parameters-ended-an-exclusion) whether a line has ever matched, and stops otherwise.

**Cost.** After the upgrade, a line whose files were deleted earlier stops the trainer until it is removed.

**Test.** `test_lines_as_editors_save_them`, `test_mistyped_line_stops_the_scan_until_it_is_corrected`.

## Two refusals gave a remedy that did not end them

**Found by** an independent model that checked the [fix of the exclusions](bugs-exclusions.md#links-moves-and-other-start-parameters-ended-an-exclusion).

**How it showed.** After an excluded directory was deleted, a copy of one of its files stopped the scan, and so did the advised "copy with a new name".
After an upgrade, a stored pattern whose directory was gone stopped the trainer even without the `--exclude` flag that the error told the firm to remove.

**Cause.** Explorer, Finder and `cp -p` keep the modification time, by which the copy is recognized. The second error did not name `exclusions.txt`.

**Fix.** The errors name the modification time and the file.

**Test.** `test_remedy_for_a_copy_with_the_original_time_ends_the_refusal`, `test_line_of_an_earlier_release_whose_directory_was_deleted_names_its_file`.

## Links, moves and other start parameters ended an exclusion

**How it showed.** Excluded files were trained on, with at most a warning, after each of these: a link to a parent of the excluded directory; a link
through an excluded directory that is itself a link; a narrower `--data`; another working directory; a move of the directory, which a running trainer
read at its next scan.

**Cause.** A pattern was compared with the first route by which the walk met a file, relative to the parameters of that start. Nothing remembered
what it had matched.

**Fix.** Before it reads anything, a scan walks every route that can match differently, and enters the excluded directories. It stores for each
pattern the data paths, the spelling relative to them, and fingerprints of all that it covers. Links are resolved one component at a time. A file with
a covered inode and birth time is skipped. A file with the name and size, or the size and time, of a covered file that is no longer in place
stops the scan, because it may have been moved from another file system. A running trainer adds no file.

| Rejected | Why |
| --- | --- |
| Device and inode | ext4 gives the inode of a deleted file to the next one, and device numbers change with a mount. |
| A digest of the content | It opens the withheld files, and excluding a backup would exclude its originals. |
| Matching the whole absolute path | `*archive*` would exclude all of `/srv/archive/contracts`. |
| Walking every route | Its time is exponential in directories that link to each other. Routes with equal partial matches are walked once. |

**Cost.** Listing 100,000 local files with two patterns takes 5.8 s of CPU instead of 3.2 s, and without patterns 0.7 s instead of 1.7 s. The target of a link
in an excluded directory is excluded too. A coincidence of name and size can stop a scan. Without birth times, as on many NFS mounts, a move stops it.

**Limit.** See bugs-exclusions.md#copies-and-unrecorded-files-left-an-exclusion.

**Test.** `python/tests/test_exclusions.py`. Its seeded test of random links, moves and losses also ran with 150 seeds, with and without birth
times, and found no excluded text.

## Each refresh of an export excluded more unrelated contracts

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After three exports by `tar`, 1,367 of 1,500 contracts were read.

**Cause.** Each excluded file counted as edited, and each other file with its size and second as its copy.

**Fix.** A new size and time identify no copy if that time is a whole second, or if an unrelated file has it too, as all files of one clock tick do.

**Cost.** Such a copy of an edit that no scan has seen is recognized only by its name and size.

**Failed attempt.** Without the condition on whole seconds, the renamed copy was left out, but so was the unrelated file of the first test below.
A copy over a used file and an edit of that file with the same size in the same second leave the same metadata.

**Tests.** `test_unrelated_file_with_the_size_and_time_of_an_exported_one_is_read`. `test_copy_of_an_edited_file_with_a_time_in_whole_seconds_is_not_read` is expected to fail with another name.

## An export of forms with one size excluded ordinary contracts

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** After two more exports, as few as 547 of 595 contracts were read.

**Cause.** All files of one clock tick had the size and time of an edited excluded file, so none counted as the unrelated file that makes this trait ambiguous.

**Fix.** An unrelated file with that size in the same or an adjacent second also does.

**Cost.** A renamed copy of such an edit is read.

**Failed attempt.** At first a second copy under the covered file's own name counted as unrelated, so that the renamed one was read. Another independent model found and fixed that.
A third one showed that this excluded new forms that share their name with originals. With its patch, only a file whose name identifies a copy is not unrelated.

**Tests.** `test_exported_form_with_the_size_and_time_of_a_covered_one_is_read`, its variant with one name, and `test_copy_with_the_same_name_does_not_reveal_a_renamed_copy`.

## A growing file kept a member out of the rounds

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** A line was appended to a JSON Lines file of 1,500 contracts every 0.2 s. In 30 s the member saved no update, where the trainer of 0.4.0
saved 24. Updates resumed once the file stopped growing.

**Cause.** The hold ended only after a scan during which no file changed. On a large and busy share, no scan need ever be like that.

**Fix.** A change during a scan causes one more scan. The files that change during that one are dropped from the corpus and reported. That withdraws their
contracts, so the hold can end, and a running trainer does not add them again. A first fix only logged a warning.

**Cost.** Such a file is not trained on until a start at which it is unchanged, and a trainer that has no other file exits. Keeping the unchanged prefix of a
growing file was not built: each check would read the whole file.

**Test.** `test_hold_ends_although_a_file_changes_during_scans`.

## A hold could not end in a member directory on NFS

**Found by** an independent model that checked the fixes to the member agent and the trainer, by reading the code. It was not run on NFS.

**How it would show.** The agent would upload nothing and refuse every loss.

**Cause.** The agent probed `hold.lock` with an exclusive `flock` on a read-only descriptor, and took every error for a hold. NFS implements that lock as a
byte-range write lock, which needs write access (flock(2)).

**Fix.** The probe opens the file for writing.

**Test.** `TestBarrierLockPermitsAWriteLock` takes that byte-range lock on a local file.

## `member rotate-key` uploaded an update that was held back

**How it showed.** A firm removed its contracts during an outage, and its trainer left `scan-pending`. `rotate-key` then uploaded the outbox, and the round saved it.

**Cause.** The command had its own conditions for the upload. They lacked the hold, and recognized an old copy of the directory only for a private member.

**Fix.** It uses the agent's check and its guard of the transfer, and the agent's own comparison of the marks and the held version with the cluster's.

**Cost.** An update that is held back during a rotation misses its round.

**Test.** `TestKeyRotationSendsTheOutboxOnlyIfTheAgentWould`.

## A round waited for its deadline after `member rotate-key`

**Found by** an independent model that checked the [hold for unmonitored contracts](bugs-exclusions.md#a-separately-run-agent-sent-withdrawn-training-after-the-trainer-had-stopped). No release has this bug.

**How it showed.** A trainer was stopped during an outage, with an outbox. After the rotation and the restart it got no task, and a round that needed it stayed open.

**Cause.** The command needs a stopped agent, so every outbox of `sparsemerge-train` is now held. After the rotation it has the wrong signature, and only the round's manifest resolved it.

**Fix.** The command returns a held outbox that no coordinator can have to the residual, without a discard, and the round gives another task.

**Second check.** Another independent model showed that a private member still stalled after the same steps. The outage had kept its mark from the cluster, which forbids
the upload, and the command returned only an outbox that the marks allowed it to upload. It now returns that one too, unless the directory is an old copy.

**Cost.** A held outbox whose last byte was sent still misses its round unless the cluster has it.

**Tests.** `TestKeyRotationReturnsABlockedOutboxAndRepeatsItsRound` and `TestKeyRotationReturnsAPrivateOutboxWithAnUnrecordedMark`.

## A new link in an excluded `.private` or `Trash` withdrew nothing

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** After `ln -s ../Acme .private/Acme`, a running trainer kept sending updates with `Acme` in its corpus.

**Cause.** Without the exclusions, the check for links skipped such directories.

**Fix.** That for [unrelated links](bugs-exclusions.md#each-new-link-cancelled-the-upload).

**Test.** `test_new_link_withdraws_its_target_by_each_route`.

## A large excluded share behind a link left no time for training

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** With an excluded link to 100,000 files and rounds of 6 s, each check took 6 s. The trainer made 1 step per round instead of about 60.

**Cause.** The [check for new links](bugs-exclusions.md#each-new-link-cancelled-the-upload) compared every file below a covered link each time.

**Fix.** The regular files of a linked directory are compared once. A used file that enters it gets a new signature, which the other check detects.

**Cost.** Such a check still takes 0.8 s, and that trainer makes 42 steps. By reading, an excluded share that hangs [blocks each check](bugs-scans.md#a-hung-mount-let-a-withdrawn-contracts-update-leave-and-blocked-stop-signals), and so the training.

**Lead.** In one process, the monitor [missed a new link](bugs-exclusions.md#a-running-trainer-missed-a-new-link-to-a-parent-directory) `A/Lit` to `A` under the pattern `Lit/*.txt`.

**Test.** `test_files_of_an_excluded_linked_directory_are_compared_once`.

## An edited copy of an excluded file was read after a move

**How it showed.** Without birth times, a reported copy was edited and its directory was renamed. The next start trained on it.

**Cause.** Only the path and the permanent identity of a copy were recorded, and its traits no longer equaled those of the covered file.

**Fix.** The traits of a copy are recorded with its identities, except those that another file already has. A file with one of them is a copy too.
Its name is recorded like a covered file's, so a move together with a save stops the scan. A copy no longer counts as an original.

**Rejected.** Adding its traits to those of the covered files. A copy that stays in place would then either stop every scan, or disguise the move of a covered
directory to another file system.

**Cost.** Up to 24 bytes for each version of a copy. If an edited copy is backed up into a covered directory and that backup disappears, the scan stops, as for an unedited one.

**Limit.** As for a covered file, a move and a save between two scans are not recognized if another file has the name, which includes the file that was copied.

**Tests.** `test_edited_copy_is_left_out_and_reported_at_another_path`, the two tests after it, and the seeded test in `python/tests/test_share_outages.py`.

## A scan of a subdirectory revealed the copy of an edited excluded file

**Found by** an independent model that checked the corrections of the exclusions.

**How it showed.** An excluded file was edited and copied. After `--scan-only --data Litigation/Other`, the next full scan read the copy.

**Cause.** The narrower scan advanced the [time of the last scan](bugs-exclusions.md#a-used-file-was-excluded-once-its-content-replaced-an-excluded-file), although it could not see the edit.

**Fix.** That time is stored by the real path of `--data`, and a scan ignores those of paths inside its own.

**Cost.** `covered-files.sqlite` has version 2. The first write migrates version 1, whose time is assigned to its last root in sorted order. `86a0f95` cannot open it afterwards.

**Tests.** `test_copy_of_an_edit_is_not_read_after_a_scan_of_a_narrower_root` and `test_database_of_version_1_keeps_its_records`.

## A running trainer kept training on the target of a new link in an excluded directory

**How it showed.** After `ln -s ../Acme Litigation/Acme`, `--print-text` omitted the files of `Acme`, but the trainer sent ten more updates with them in its corpus.

**Cause.** The monitor compared only the files that were read, the real path of `--data` and the patterns. A symbolic link changes none of those.

**Fix.** With exclusions, each check also lists the links below `--data`, and one through which an exclusion [covers a used file](bugs-exclusions.md#each-new-link-cancelled-the-upload) causes a scan.

**Rejected** without an attempt: a scan at each change of an excluded directory. Every save there would hold back the updates, and a link with an excluded name can be anywhere.

**Cost.** With exclusions, a check of 10,000 local files takes 0.18 to 0.19 s instead of 0.07 to 0.08 s (three runs). It lists the excluded directories too.

**Tests.** The last three of `python/tests/test_corpus_monitor.py`.

## A running trainer missed a new link to a parent directory

**Found by** an independent model that checked the corrections of the exclusions, as a lead.

**How it showed.** With `--exclude 'Lit/*.txt'` and a new link `A/Lit` to `A`, a scan excluded the files of `A`, but a running trainer kept sending updates with them in its corpus.

**Cause.** The monitor listed the files of a linked directory only if it had an exclusion or the remainder of a pattern. A link to a parent gets no remainders.

**Fix.** It also lists them, once, if the route and the real path match different beginnings of the patterns.

**Check.** In 200 seeded trees with random links and eight patterns, the monitor was compared with a scan after each new link. It missed a withdrawal in 26 trees before, and in none after.

**Test.** `test_new_link_to_a_parent_withdraws_the_files_that_match_through_it`.

## A new real path of `--data` revealed a moved and saved file

**Found by** the developer of the fix for [reported paths](bugs-exclusions.md#a-file-that-a-scan-had-reported-as-excluded-was-read-after-a-save), as its limit.

**How it showed.** An excluded file was moved out and saved, and the next scan had another mount point or export. It read the file instead of stopping.

**Cause.** The hash of a name includes the root, so that an unrelated directory with such a name does not stop a scan.

**Fix.** A scan also compares the names under the [root of the last scan](bugs-exclusions.md#a-scan-of-a-subdirectory-revealed-the-copy-of-an-edited-excluded-file). It stops only if the pattern covers something below the new root,
the name is no longer covered, and the file was modified after that scan. A narrower root is exempt, because it cannot tell which names have left.

**Cost.** One more hash per file in the first scan of a root. A coincidence of names can now stop that scan too.

**Tests.** `test_moved_and_saved_file_stops_a_scan_below_another_real_path_of_the_root` and the two tests after it.

## A used file was excluded once its content replaced an excluded file

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After `cp -p` of a migrated contract over an excluded exhibit, the contract was reported as a copy. After the deletion of the exhibit, each scan failed. An editor's `.bak` file had the same effect.

**Cause.** The rule for [copies of edited files](bugs-exclusions.md#a-copy-of-an-edited-excluded-file-was-read) spared only a file that was born before its modification time, which no result of `cp -p` or `rsync` is.

**Fix.** An exclusion stores the time of the last scan that saw its files. A file with an earlier modification time is no copy of an edit since then.

**Cost.** `covered-files.sqlite` has the new column `scan_time`, still at the unreleased version 1. A copy is read if the edit precedes a scan that did not see it, as after a late synchronization. That leaves the same metadata as an old outside file that is copied over a covered file and to a used path. A narrower `--data` [had this effect too](bugs-exclusions.md#a-scan-of-a-subdirectory-revealed-the-copy-of-an-edited-excluded-file).

**Failed attempt.** An original that is newer than the last scan is still excluded. Removing the comparison of birth times fixed that, but a copy was then read
if a move, a `chmod` or an export changed the covered file after it. A reported omission is the smaller fault, so the comparison stays.
`test_original_that_is_newer_than_the_last_scan_is_read_after_it_replaces_an_excluded_file` and `test_copy_of_an_edit_that_is_synchronized_after_a_later_scan_is_not_read` are expected to fail.

**Tests.** `test_original_with_a_preserved_time_is_read_after_it_replaces_a_backup` and `test_used_file_that_is_renamed_after_it_replaces_a_backup_is_read`.

## One scan during an outage excluded the originals of a backup

**How it showed.** With `--exclude Backup`, the share of the 60 originals was unmounted for one scan. Every later start left them out as copies.

**Cause.** A trait of a covered file was omitted only while a scan saw another file with it. A scan without the originals recorded their traits for good.

**Fix.** Each exclusion also records its originals, as hashes of a file and a trait. The file is its inode and birth time, or else its inode and path. Such a trait
does not make that file a copy, and is omitted again once the file returns.

| Rejected | Why |
| --- | --- |
| Omitting a shared trait for good | After the original is deleted, a copy or move of the covered file would be read. |
| Originals that count for all patterns | This was the first attempt, and it leaked in 11 of 400 seeded sequences. The walk that records a new pattern knows no other one, so it took a copy of their files for an original. |
| Recording all files that are read | It would also spare an original whose backup is first seen during the outage, but stores hashes of every file and edit. It was [added later](bugs-restore.md#a-used-file-was-excluded-if-its-backup-was-first-seen-during-an-outage). |

**Cost.** About 24 bytes per original in `covered-files.sqlite`, whose schema is unchanged. A backup that is restored into the original's inode is read.
Listing 30,000 files and their excluded backup took 5.3 to 5.6 s of CPU instead of 4.2 to 5.0 s, in three alternating runs on a loaded machine, together with the
[fix for copies](bugs-exclusions.md#an-edited-copy-of-an-excluded-file-was-read-after-a-move).

**Limit.** An original counts as a copy if no scan saw it before the outage, or if it returns with another inode or, without birth times, another path.

**Tests.** `python/tests/test_share_outages.py`. Its seeded test also ran with 200 seeds, with and without birth times.

## A file that was overwritten with an excluded one just before its read was used

**Found by** the developer of the fix for [copies during a scan](bugs-exclusions.md#an-excluded-directory-that-was-copied-or-moved-during-a-scan-was-read), as its limit.

**How it showed.** `sparsemerge-adapt` used, and `--print-text` printed, the excluded text. The trainer scans again before it trains, and was not affected.

**Cause.** A file's state was compared with the one to which the exclusions had been applied only when the file was listed. A JSON Lines file then waits for up to 32 files per core.

**Fix.** `FileSelection.verify_results` repeats that comparison after each contract is read and before it is used, for every command that applies exclusions.
A file that fails it is reported as unreadable, because the next scan tries such a file again even with the same signature, as after a short outage of its share.
The records of a JSON Lines file that preceded the change are kept.

**Rejected** without an attempt: a second scan in `sparsemerge-adapt`, which would not help `--print-text`, because that prints while it reads.

**Cost.** With exclusions, one more status request per contract. In three alternating runs of `--scan-only` on six cores of a shared machine, 30,000 short records took
8.4 to 9.6 s instead of 6.2 to 7.8 s. For 10,000 text files the difference was below the noise: 9.3 to 10.8 s against 8.1 to 13.4 s.

**Tests.** The last four of `python/tests/test_changes_during_scan.py`. The case `adapt` was an expected failure before.

## Brackets in a pattern were a character class, and ß did not match SS

**How it showed.** `[Privileged]*` excluded `lease.txt`, and `Weiß*` did not exclude `WEISS SETTLEMENT.txt`.

**Cause.** The pattern was compiled both escaped and unescaped. `re.IGNORECASE` maps one character to one.

**Fix.** Brackets are literal, and the case-folded pattern is also compared with the case-folded path. Folding alone would make `gro?` miss `Groß`.
A line of an earlier release stops the scan if its character class excluded something that would now be read.

**Test.** `test_brackets_are_literal_and_case_is_folded`, `test_character_class_of_an_earlier_release_stops_the_scan`.

## A trainer that was paused alone let its agent send training on removed contracts

**Found by** an independent model that checked the [fix for Ctrl-Z](bugs-agent.md#after-ctrl-z-the-agent-uploaded-training-on-contracts-that-had-been-removed-since), by reading the code.

**How it showed.** A paused trainer keeps its locks, so an agent that still ran uploaded a waiting update, however long nobody had checked the contracts.

**Cause.** A lock shows that a process exists, not that it makes progress.

**Fix.** The monitor sets the modification time of the locked file every second or two, and the agent holds while it is over 10 s old. After a lapse, only a complete check that began
afterwards ends the hold. That also ends the pause between two checks, which was three times as long as a check that Ctrl-Z had interrupted.

**Rejected.** A new scan after each lapse is simpler, but would repeat for ever on a share where one listing takes over 10 s.

**Cost.** A clock step of over 10 s, or a monitor that is starved for that long, cancels a running upload, which is repeated after the next check.

**Limit.** An upload that ends in the first 10 s of the pause is not stopped.

**Tests.** `TestMonitorWithoutHeartbeatBlocksTransfersAndCausesNoDiscard` and `python/tests/test_monitor_heartbeat.py`.

## Training on a removed contract was sent

**Found by** a review of the journal and the code at the start of the last round, by an independent model that tested `sparsemerge-train` and the
Python API, and by an independent model that tested a member's restrictions and restarts.

**How it showed.** A trainer checked files only at the end of a trained round, and only for 1% of its time. Resends of a private trainer, the last
loss, an upload that was retried through an outage, and updates from the residual during a rescan had no check. After the removal of all contracts, no
discard was requested.

**Cause.** The agent sends without the trainer, and knew only of finished scans.

**Fix.** The trainer checks every file before each delta, resend and loss, and a thread repeats the check. From the trainer's start, or a changed
file, until the end of the scan, a *hold* stops all transfers, also those in progress. The hold is a durable file, so a failed scan leaves it in
force. A `Member` holds until its first request for a task, so that `PrivateTraining(epsilon=...)` precedes the upload of an older outbox.

**Rejected.** Requesting the discard at the first changed file: a backup program that changes a file's status would cost the residual. Scanning in the
thread: the trainer reads the corpus meanwhile.

**Cost.** A check of 200,000 cached files on a local ext4 disk took 0.90 to 1.03 s in three runs on a loaded machine, which extrapolates to 10 s for
2 million. A network share was not measured; there each file can cost a round trip, and a check that is longer than a round makes each delta late.
A round has one or two checks, and the thread is busy for a quarter of the time. An upload that ends before a check reaches the file is not stopped.

**Test.** `TestBarrierStopsEveryTransferAndDiscardsOnlyAfterAnAbandonedScan`; `test_trainer_lifecycle.py`; `test_member_lifecycle.py`.

## A new name of an excluded file stopped the trainer if it had a copy

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** A copy was reported, and the covered file was renamed inside its excluded directory. Each later scan failed.

**Cause.** [Earlier versions](bugs-exclusions.md#an-edit-of-an-excluded-file-stopped-the-trainer-if-it-had-a-copy) were recorded only by path, so the old name and size seemed to have moved to the copy.

**Fix.** They are also recorded by inode and birth time.

**Cost.** 16 more bytes per version of a covered file.

**Limit.** It needs birth times, and no save that replaces the file between the same two scans.

**Test.** `test_reported_copy_does_not_stop_a_scan_after_the_covered_file_is_renamed`.

## A file that a scan had reported as excluded was read after a save

| A moved file was reported, replaced by a save and read, if | Cause | Fix |
| --- | --- | --- |
| It moved during a scan | Only the first walk recorded paths. | The second walk records the covered files and copies that it reports, and stores them at its end. |
| The real path of `--data` changed | All recorded paths were absolute. | It also records their paths below `--data`. |

Without birth times, the second walk also requires a trait, because an unrelated save can reuse a covered inode.

**Rejected** without an attempt: a lookup below each earlier root, which grows with each nightly export, and the relative paths of all covered files,
with which one scan of an excluded subdirectory would exclude files of its parent.

**Cost.** An unrelated file at such a path below another `--data` is excluded, and reported. A scan with a new path writes `covered-files.sqlite` twice.

**Limit.** A move, a save and a new root between the same two scans [still revealed the file](bugs-exclusions.md#a-new-real-path-of---data-revealed-a-moved-and-saved-file).

**Tests.** `test_file_that_moves_during_a_scan_stays_excluded_after_a_save` and `test_saved_file_stays_excluded_below_another_real_path_of_the_root`.

## Reading returned files again leaked a withdrawn contract and stalled a trainer

**Found by** an independent model that tested the fix for [outages of a share](bugs-scans.md#after-an-outage-of-a-share-its-contracts-stayed-unused-and-changed-sides).

**How it showed.**

- A contract was moved into an excluded directory, and an editor saved it again at its old path. The running trainer trained on it without a report.
- With one file that was absent and present for 8.5 s each, a member saved no update in 68 s.
- A returned file stayed unused after a second outage during the scan, or if it was empty at first. A new run under `--follow` ended the report of the missing files.

**Cause.** The trainer kept the path of each missing file, and read whatever appeared there. Each return and each absence cost a round. A scan for a new run cleared the list.

**Fix.** The automatic reading is undone: a file that one scan has missed waits for the next start or run. The process keeps the keys of all files that it has read,
only to report the missing ones after each scan.

**Rejected** without an attempt: awaiting only files whose whole directory is missing, limiting the returns per path, and waiting for a stable signature. Each covers only some of the cases.

**Cost.** An outage needs a restart again, which is a known issue. So does a file that is edited during a scan with exclusions. The keys take 8 bytes per file.

**Tests.** In `python/tests/test_share_outages.py`: `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_at_its_old_path`,
`test_file_that_repeatedly_disappears_interrupts_the_trainer_once` and `test_running_trainer_reports_its_missing_files_until_a_restart`.
`test_running_trainer_reads_its_missing_files_when_they_return` is expected to fail.

**Review.** An independent model checked the replaced tests with mutants. `test_changes_during_scan.py` was as strict as before, but `test_share_outages.py` had lost two checks
that the product still passed. It accepted the change with both restored: `test_file_that_is_missing_after_the_second_scan_is_withdrawn` and `test_outage_causes_only_one_discard`.
No test checks that the monitor detects a return, which a future fix needs, or that `train.py` passes `used_file_keys` on.

## A save ended the exclusion of a moved file

**Found by** an independent model that checked the [fix of the exclusions](bugs-exclusions.md#links-moves-and-other-start-parameters-ended-an-exclusion).

**How it showed.** A file was moved out of an excluded directory and then saved as Word saves, by renaming a new file over it. The next scan read it.
So it did after `Snapshots` was moved out of an excluded directory.

**Cause.** Only the inode covered a moved file, and the save changed the inode, the size and the time. A directory that the walk skips by its name
lost the exclusions of its parent, so its inode was not recorded.

**Fix.** A scan also records the real path of all that is covered. For a move and a save between the same two scans, it keeps the names of the covered
files until the next scan of that `--data`, and stops if one has left them and appears elsewhere for the first time. A skipped directory keeps its parent's exclusions.

**Rejected.** Keeping names for good: after an excluded directory is deleted, every later `NDA.docx` would stop the trainer.

**Cost.** An unrelated file at a path that was once covered is excluded, and reported. A name that vanishes and appears between two scans can stop one.

**Limit.** A file that is renamed and saved between two scans, or whose name another file has, is not recognized without reading withheld text.
Nor is a single file that is moved out of a skipped directory, which is not entered because it can be a snapshot of the whole share.

**Test.** `test_covered_file_stays_excluded_when_a_save_replaces_its_inode` and the three tests after it in `python/tests/test_exclusions.py`.

## A hard link to an excluded file was read after a save

**Found by** an independent model that ran the tests of exclusions on ext4 with 128-byte inodes, which has no birth times.

**How it showed.** A scan left out the link. After a save had replaced its inode, the next scan read it.

**Cause.** The link's path was recorded only if the walk already knew its identity. Without birth times, identities are not stored between scans, so that
depended on the order of the walk.

**Fix.** After the walk, the path of each entry whose identity a later route has covered is recorded.

**Test.** `test_covered_file_stays_excluded_when_a_save_replaces_its_inode`, now also without birth times.
An independent reader found the change stricter: the old cases and all assertions remain.

## A scan of one excluded file excluded another with its name

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After `--scan-only --data contracts/Litigation/case.txt`, `contracts/case.txt` was excluded.

**Cause.** The file counted as moved, so its [path below `--data`](bugs-exclusions.md#a-file-that-a-scan-had-reported-as-excluded-was-read-after-a-save) was recorded.

**Fix.** An exclusion that covers the root records no such path.

**Test.** `test_scan_of_one_covered_file_does_not_exclude_its_name_below_another_root`.

## A second mount of an excluded volume was read

**Found by** an independent model that checked the [rule for snapshots](bugs-exclusions.md#an-excluded-snapshot-excluded-the-whole-share) before its release.

**How it showed.** With `--exclude .private`, where `.private` was a Btrfs subvolume, its files were read through a bind mount at `Mount`.

**Cause.** Any other device with a skipped name counted as a snapshot, which spares the uncovered entries with its identities.

**Fix.** It spares nothing if an uncovered entry is on the same device, because a snapshot has a device of its own.

**Limit.** Two mounts of one file server can have different devices. If the excluded one has a skipped name, the other needs its own pattern.

**Test.** `test_second_mount_of_a_covered_volume_with_a_skipped_name_is_not_read`.

## An unexcluded snapshot beside an excluded one excluded every file

**Found by** an independent model that checked the [rule for second mounts](bugs-exclusions.md#a-second-mount-of-an-excluded-volume-was-read) before its release.

**How it showed.** On Btrfs, with snapshots of `--data` at `.snapshots/1` and `Backup/1`, `--exclude '.*'` left no contract to train on.

**Cause.** The pattern also matches `Backup/1/.snapshots`, whose device has uncovered entries and so counts as a second mount. That decision applied to all devices of the pattern.

**Fix.** It is made for each device. On Btrfs, a second mount of an excluded subvolume beside its snapshot is still not read.

**Test.** `test_uncovered_snapshot_does_not_make_a_covered_one_cover_the_current_files`.

## A scan that saw only the copy of an edited excluded file revealed it permanently

**Found by** an independent model that checked the [record of selected files](bugs-restore.md#a-used-file-was-excluded-if-its-backup-was-first-seen-during-an-outage).

**How it showed.** An excluded file was edited and copied to `Sales`. After `--scan-only --data Sales`, or a scan while the excluded share was unmounted,
every later start trained on the copy. `86a0f95` left it out.

**Cause.** That scan recorded the copy as selected, and no trait made a selected file a copy.

**Fix.** The record does not spare a file with a trait that the scan attributes to the edit of a covered file.

**Limit.** The scan that cannot see the edit still accepts the copy.

**Test.** `test_copy_of_an_edit_is_not_read_after_a_scan_that_saw_only_the_copy`.

## A separately run agent sent withdrawn training after the trainer had stopped

**How it showed.** A firm ran `sparsemerge member agent`, stopped its trainer and removed contracts. At the round's target time, the agent took a new update
from the residual, and the round saved it. An outbox that had waited through an outage was sent too, also by `member rotate-key` without a separately run agent.

**Cause.** Only the trainer monitors the contracts, and its exit started no hold.

**Fix.** Sending needs a running monitor. The trainer has a shared `flock` on `trained-contracts.v1.npy` after each scan, and the agent treats that file
without a lock as a pending scan. The kernel releases the lock, so this covers SIGKILL, an agent that starts first after a power cut or an upgrade from 0.4.0, and `member rotate-key`.
A trainer whose monitor ends, as between two runs, starts a hold. A marker that the trainer writes at its exit would have missed the crashes.

**Costs.** A stopped trainer's last update waits for the restart, as with the trainer's own agent, and rounds do not wait for it. Another trainer that takes over the
directory loses the residual once. A directory that only other trainers have used has no such file. A suspended process (SIGSTOP) keeps its lock.

**Tests.** `test_separate_agent_sends_nothing_between_a_killed_trainer_and_its_restart`, `test_hold_begins_when_the_monitor_ends` and
`TestUnmonitoredContractsBlockTransfersUntilAnotherTrainerContinues`.

**Second reading.** An independent model found `TestBarrierLockPermitsAWriteLock` as strict as before, because only the name of the called function changed.
It also found two regressions: a [discard after a stop](bugs-agent.md#the-last-request-of-a-stopped-trainer-discarded-the-residual) and a [stall after a key rotation](bugs-exclusions.md#a-round-waited-for-its-deadline-after-member-rotate-key).

## A start on an unmounted share forgot the names of excluded files

**How it showed.** An excluded file that was moved and saved was read, if a scan of the empty mount point lay between the two scans of the share.

**Cause.** Each scan replaced the stored names by those that it had seen.

**Fix.** A scan that finds no file to read only adds names.

**Limit.** If the scan reads other files, an unmounted share looks like a deleted directory. Keeping those names too would let any later file with a
common name stop the trainer, which `test_name_of_a_covered_file_alone_does_not_stop_a_scan` forbids.

**Tests.** `test_start_on_an_unmounted_share_keeps_the_names_of_covered_files`. `test_start_with_one_of_two_shares_unmounted_keeps_the_names_of_covered_files` is expected to fail.

## Copies and unrecorded files left an exclusion

**Found by** an independent model that checked the fixes to exclusions, partly by reading the code.

| An excluded text was read after | Cause | Fix |
| --- | --- | --- |
| A move out of a recycle bin or snapshot in a covered directory | The walk did not enter skipped directories. | It enters the covered ones, without following their links. Their files do not count as originals that stay in place. |
| A copy | A match of size and name or time counted only if the original was gone. | The copy is left out, reported and remembered. |
| A new name and a save | No recorded trait remained. | The birth time is one, because saves on Windows and macOS keep it. This was only simulated. |
| A move between storing a pattern and the first scan | Only a scan recorded files, after the import of PyTorch and the wait for the agent. | Storing a pattern records them. |
| A move out of a directory that may not be listed | Its files cannot be recorded. | All other files are recorded instead. One that is older than the last scan, unknown to it and moved since is covered. |
| A start on an unmounted share, and a lost line | A pattern that had never matched could be deleted without `lifted:`. | That exception is removed. |
| `lifted: X` edited back to `X`, and an older file restored | The lift was forgotten. | It is counted, and its line is added again. |

**No fix exists** for a file that keeps no metadata. Renaming an excluded file and replacing it by a save leaves the same file system as deleting it and creating
an unrelated one, which must not stop a service. Only a comparison of content could tell some of them apart. That would parse the withheld files, which is what an
exclusion forbids, and would fail where the trainer may not read them. A watch on the directories sees neither other clients of a share nor the time between two starts.

**Cost.** One more walk at the start that adds a pattern, and each scan lists the covered snapshots. An unrelated new file with the name and size of a covered one is
left out. A mistyped line needs `lifted:`. With a denied directory, `covered-files.sqlite` takes 16 bytes per file, and files that are moved in from outside `--data` are left out.

**Test.** `python/tests/test_exclusion_routes.py`. `test_file_that_is_renamed_and_saved_between_two_scans_is_not_read` is expected to fail.

## Each new link cancelled the upload

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** With an exclusion, an upload of 4 s and a new link every 2 s, no update was saved in 60 s instead of seven. Links outside `--data` had that effect through an excluded link to a parent.

**Cause.** The check for [new links](bugs-exclusions.md#a-running-trainer-kept-training-on-the-target-of-a-new-link-in-an-excluded-directory) walked without the exclusions, and started a hold at any link.

**Fix.** It walks with the exclusions. It causes a scan only if a file that they cover through a new link has the device and inode of a used file.

**Cost.** Each check loads `covered-files.sqlite`. Its walk of 10,000 local files without links takes 0.02 s of CPU instead of 0.05 to 0.08 s (three alternating runs).

**Test.** `test_only_an_excluded_link_to_a_used_file_causes_a_scan`. It replaces a test that expected a scan at an unrelated link.
Another independent model found that it no longer checked the renewal of the links at a scan, and restored that in `test_link_causes_one_scan_even_if_its_target_stays_in_the_corpus`.

## `--exclude 'Litigation/*'` did not follow a renamed directory

**How it showed.** Files were added to `Litigation`, which was then renamed. The next start trained on them. Only the files that a scan had seen stayed excluded.

**Cause.** A scan recorded the identities of what a pattern covered, and this pattern covers the entries but not the directory.

**Fix.** A scan also records each directory that matches the beginning of a pattern, with the pattern's remainder, which then applies below that directory by any path
(`documents/pattern_remainders.py`). Removing a final `/*` would have missed `Litigation/*.pdf`. Stopping at a pattern that no longer matches would have missed a moved subdirectory.
The test also showed that `**/` stood for no directory only in a pattern relative to `--data`. It now does in every form.

**Costs.** At least two more hashes for each such directory in `covered-files.sqlite`, whose schema is unchanged. A directory that is renamed from `Drafts` to `Final`
keeps `Drafts/*.docx`; the scan reports those files. Without birth times nothing is recorded, and the moved files stop the trainer as before.

**Check.** An independent model found no difference from the earlier code in 662 random trees with links, and neither a leak nor a wrong exclusion in 646 with moved
directories; the fix changed no existing test.

**Tests.** `test_wildcard_covers_new_files_of_a_moved_directory` and `test_moved_directory_keeps_the_files_that_its_pattern_does_not_match`.

## A withdrawn file is read if it is saved again before the scan (open)

**How it shows.** A contract is moved into an excluded directory, and an editor saves it at its old path in the same round. The running trainer reads the revision without a report.

**Cause.** The scan waits for the end of the round, and then takes the file for an edit.

**Failed attempt** (`d1b9680`). A running trainer treated a changed file as new if a newly covered file had its old size, modification time and suffix, and was born before its last change.
Another independent model showed that this ends a trainer whose previous export is moved to an excluded archive, because no contract remains. The metadata of the two cases is the same.
A save before the move also defeated the rule, and the next start read the file anyway, because no pattern covers its path. So the change was undone.

**Rejected** without an attempt: recording the old path as a copy. Moving a superseded version to an excluded archive would exclude each later version for good.

**Test.** `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_again_before_its_scan` is expected to fail.
