"""Distinguishes the copy of an edited covered file from the original of an updated backup.

In both cases, a file that an exclusion already had and another file share a trait that no scan has seen.
"""

import array
import collections
from collections.abc import Collection, Iterable, Sequence

import numpy
from numpy.typing import NDArray

from sparsemerge.documents.exclusions import Exclusion
from sparsemerge.documents.fingerprints import (
    Fingerprints,
    compute_occurrence_trait,
    compute_original_marker,
    compute_version_identity,
)


class EditTracker:
    """Collects the files of one walk. It must be created before that walk changes `exclusions`."""

    def __init__(self, exclusions: Sequence[Exclusion], real_root: str) -> None:
        self._scan_times = {exclusion: exclusion.get_scan_time(real_root) for exclusion in exclusions}
        self._known_hashes = {exclusion: exclusion.identities | exclusion.traits for exclusion in exclusions}
        # For each new trait, the latest change time and birth time that the source of its content can have.
        self._time_limits = collections.defaultdict[int, dict[Exclusion, tuple[int, int]]](dict)
        # Rows of a trait, two identities, a modification time, a change time and a birth time.
        self._other_files = array.array("q")
        self._other_times = array.array("q")  # Rows of a modification time, a size and two traits.
        self._edited_paths = {exclusion: set[int]() for exclusion in exclusions}
        self._known_name_counts = {exclusion: collections.Counter[int]() for exclusion in exclusions}
        # New covered files with a name of the last scan, its trait, and whether their directory is known and has moved.
        self._move_candidates: list[tuple[Exclusion, Fingerprints, int, bool, bool]] = []

    def add_covered_file(
        self,
        fingerprints: Fingerprints,
        path_identities: Collection[int],
        name_trait: int,
        parent_identities: tuple[int, int],
        exclusions: Collection[Exclusion],
    ) -> None:
        """Omits the exclusions to which the file is new, because it can be the first backup of another file.

        `parent_identities` are the identity and the path identity of its directory.
        """
        identities = (fingerprints.identity, *path_identities)
        known_exclusions = [item for item in exclusions if not self._known_hashes[item].isdisjoint(identities)]
        self._add_new_traits(fingerprints, known_exclusions, fingerprints.change_time - 1)
        for exclusion in exclusions:
            known_hashes = self._known_hashes[exclusion]
            if exclusion in known_exclusions:
                self._known_name_counts[exclusion][name_trait] += 1
                if not known_hashes.issuperset(fingerprints.traits):
                    self._edited_paths[exclusion].update(identities)
            elif name_trait in exclusion.name_traits and compute_original_marker(name_trait) not in known_hashes:
                has_identity, has_path = (identity in known_hashes for identity in parent_identities)
                is_parent_known, has_parent_moved = has_identity or has_path, has_identity and not has_path
                self._move_candidates.append((exclusion, fingerprints, name_trait, is_parent_known, has_parent_moved))

    def add_copy(self, fingerprints: Fingerprints, exclusions: Iterable[Exclusion]) -> None:
        """Unlike for a covered file, another file with an equal change time can be the source of its content."""
        self._add_new_traits(fingerprints, exclusions, fingerprints.change_time)

    def add_other_file(self, fingerprints: Fingerprints, file_identity: int, path_identity: int) -> None:
        """Adds a file that is neither covered nor a known copy."""
        birth_time = fingerprints.birth_time or fingerprints.change_time
        times = (fingerprints.modification_time, fingerprints.change_time, birth_time)
        times_in_range = [max(-(2**63), min(value, 2**63 - 1)) for value in times]
        if fingerprints.traits:
            self._other_times.extend([times_in_range[0], fingerprints.size, *fingerprints.traits[:2]])
        for trait in fingerprints.traits[:2]:
            self._other_files.extend([trait, file_identity, path_identity, *times_in_range])

    def find_copied_traits(self) -> set[tuple[Exclusion, int]]:
        """Returns the new traits that other files have, unless one of those has been an original or is older."""
        self._add_moved_files()
        copied_traits, original_traits = set[tuple[Exclusion, int]](), set[tuple[Exclusion, int]]()
        for row in self._select_rows(0, self._time_limits.keys()):
            trait, *identities, modification_time, change_time, birth_time = row.tolist()
            markers = [compute_original_marker(identity) for identity in identities]
            for exclusion, (change_limit, birth_limit) in self._time_limits[trait].items():
                is_older = change_time <= change_limit and birth_time <= birth_limit
                is_older |= modification_time < self._scan_times[exclusion]
                is_original = is_older or not self._known_hashes[exclusion].isdisjoint(markers)
                (original_traits if is_original else copied_traits).add((exclusion, trait))
        copied_traits -= original_traits
        ambiguous_traits = self._find_ambiguous_traits({trait for _, trait in copied_traits})
        return {(exclusion, trait) for exclusion, trait in copied_traits if trait not in ambiguous_traits}

    def is_earlier_version(self, exclusion: Exclusion, trait: int) -> bool:
        """Reports whether `trait` has left the covered files since the last scan while its file has stayed."""
        identities = (compute_version_identity(identity, trait) for identity in self._edited_paths[exclusion])
        return not self._known_hashes[exclusion].isdisjoint(identities)

    def list_original_markers(self, originals: NDArray[numpy.int64]) -> list[int]:
        """Returns what an exclusion must record for `originals`, which has rows of a file identity and a trait."""
        path_identities = self._select_rows(1, originals[:, 0].tolist())[:, 2]
        return [compute_original_marker(value) for value in numpy.union1d(originals, path_identities).tolist()]

    def _add_new_traits(self, fingerprints: Fingerprints, exclusions: Iterable[Exclusion], change_limit: int) -> None:
        for exclusion in exclusions:
            self._add_time_limits(exclusion, fingerprints.traits[:2], (change_limit, fingerprints.modification_time))

    def _add_moved_files(self) -> None:
        """Adds the traits of covered files that a move and a save have given a new path and a new inode.

        Any file that was born earlier can be their source. In a new directory, only the name and size identify a copy,
        because a rotating export can replace its excluded directory and publish each file under another name.
        """
        for exclusion, fingerprints, name_trait, is_parent_known, has_parent_moved in self._move_candidates:
            occurrence_trait = compute_occurrence_trait(name_trait, self._known_name_counts[exclusion][name_trait])
            if has_parent_moved or occurrence_trait in exclusion.name_traits:  # A file of the last scan is missing.
                limits = (2**63, (fingerprints.birth_time or fingerprints.change_time) - 1)
                self._add_time_limits(exclusion, fingerprints.traits[: 2 if is_parent_known else 1], limits)

    def _add_time_limits(self, exclusion: Exclusion, traits: Iterable[int], limits: tuple[int, int]) -> None:
        known_hashes = self._known_hashes[exclusion]
        for trait in traits:
            if trait not in known_hashes and compute_original_marker(trait) not in known_hashes:
                self._time_limits[trait][exclusion] = min(limits, self._time_limits[trait].get(exclusion, limits))

    def _find_ambiguous_traits(self, copied_traits: set[int]) -> set[int]:
        """Returns the new traits whose modification time is a whole second, or that of an unrelated file too.

        For an unrelated file with the same size, as in an export of one form, the same or an adjacent second suffices.
        """
        times, sizes, name_traits, traits = numpy.frombuffer(self._other_times, numpy.int64).reshape(-1, 4).T
        is_new = numpy.isin(traits, numpy.fromiter(self._time_limits, numpy.int64))
        has_copied_name = numpy.isin(name_traits, numpy.fromiter(copied_traits, numpy.int64))
        keys = (sizes << 32) + times // 10**9
        is_common_size = numpy.isin(keys, keys[~(is_new | has_copied_name), None] + [-1, 0, 1])
        is_common_time = (times % 10**9 == 0) | numpy.isin(times, times[~is_new])
        return set(traits[is_new & (is_common_size | is_common_time)].tolist())

    def _select_rows(self, column: int, values: Collection[int]) -> NDArray[numpy.int64]:
        rows = numpy.frombuffer(self._other_files, numpy.int64).reshape(-1, 6)
        return rows[numpy.isin(rows[:, column], numpy.fromiter(values, numpy.int64))]
