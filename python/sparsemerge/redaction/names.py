"""Finds the names of people and organizations with a named-entity model, and replaces them with Faker's."""

import bisect
import collections
import functools
import logging
import os
from collections.abc import Iterator

import regex
import torch
import transformers
from faker import Faker
from spellchecker import SpellChecker

from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.matching import LEGAL_FORMS, Span, TermMatcher, compute_key
from sparsemerge.redaction.redactor import Context, Replacement

logger = logging.getLogger(__name__)

MODEL_NAME = os.environ.get("SPARSEMERGE_NAME_MODEL") or "dslim/bert-base-NER"
PERSON, ORGANIZATION = "PER", "ORG"
# The model was trained on sentences, and misses more names in longer windows.
WINDOW_TOKEN_COUNT, WINDOW_OVERLAP_TOKEN_COUNT = 128, 16
MINIMUM_KEY_LENGTH = 3
# The model reads this many occurrences of each CANDIDATE, with this many characters on each side.
OCCURRENCE_LIMIT, CONTEXT_LENGTH = 2, 60
CANDIDATE = regex.compile(r"\p{Lu}\w*(?:(?:[ &-]+|, (?=Inc|L))\p{Lu}\w*)*")
CAPITALIZED_WORD = regex.compile(r"(?<=\p{Lu})\p{Lu}+")
LEGAL_FORM = regex.compile(rf"(?i)(?:(?:^|[\s,]+)(?:{LEGAL_FORMS})\.?)+$")
FOLLOWING_LEGAL_FORM = regex.compile(rf"[ ,]+(?=\p{{Lu}})(?i:{LEGAL_FORMS})\b")
# The model splits a word at its punctuation, as in "Bon-Ton" and "2TheMart.com".
WORD = regex.compile(r"\w+(?:[-.&]\w+|['\u2019](?!s\b)\w+)*")
# The dictionary lacks many roles, such as "Licensor" and "Indemnitee".
ROLE = regex.compile(r"(?i)(?:sub-?)?(?:licens|franchis|indemnit|oblig|transfer|assign|pledg|grant|less)(?:or|ee)s?")


class NamePseudonymizer:
    """A name that the model finds once is replaced throughout its contract, and so is its short form."""

    uses_context = True
    revision = f"names {MODEL_NAME}"

    def __init__(self) -> None:
        logger.info("finding names with %s", MODEL_NAME)
        try:
            tokenizer = transformers.AutoTokenizer.from_pretrained(MODEL_NAME, model_max_length=WINDOW_TOKEN_COUNT)
            self._pipeline = transformers.pipeline(
                "token-classification",
                MODEL_NAME,
                tokenizer=tokenizer,
                device="cpu",
                aggregation_strategy="first",
                stride=WINDOW_OVERLAP_TOKEN_COUNT,
            )
        except (OSError, ValueError) as error:
            raise SparsemergeError(
                f"--pseudonymize names cannot load {MODEL_NAME}: {error}; set SPARSEMERGE_NAME_MODEL to a local copy"
            ) from None
        self._dictionary = SpellChecker("en")
        self._faker = Faker("en_US", use_weighting=False)
        self._process_id = os.getpid()

    def find_replacements(self, text: str, context: Context) -> list[Replacement]:
        """Returns a replacement for each occurrence of a name."""
        if os.getpid() != self._process_id:  # There is one forked reader per core, and it has no OpenMP threads.
            torch.set_num_threads(1)
        if context.names is None:
            is_analyzed = context.digest in context.shared_names.digests
            forms = ({} if is_analyzed else self._find_forms("\n".join(context.texts))) | context.shared_names.forms
            context.names = forms, TermMatcher(forms)
        (forms, matcher), replacements = context.names, []
        for span in matcher.find_spans(text):
            original = text[span.start : span.end]
            if original.islower() and self._is_ordinary(original):
                continue
            key = compute_key(original)
            # A match may add or lack a final s.
            entity, has_given_name = forms.get(key) or forms.get(f"{key}s") or forms[key[:-1]]
            create_substitute = functools.partial(self._create_name, has_given_name, original.isupper())
            replacements.append(Replacement(span, entity, create_substitute))
        return replacements

    def _find_forms(self, text: str) -> dict[str, tuple[str, bool]]:
        """Maps the key of each name and short form to the key of its entity, and to whether it has a given name."""
        forms: dict[str, tuple[str, bool]] = {}
        for name, kind in dict.fromkeys(self._iterate_names(text)):
            stem = LEGAL_FORM.sub("", name)
            if len(compute_key(stem)) < MINIMUM_KEY_LENGTH:
                continue
            words = WORD.findall(stem)
            is_person = kind == PERSON and len(words) > 1
            # The model also labels defined terms, such as "Buyer" and "the Steering Committee".
            if not is_person and stem == name and self._is_ordinary(stem):
                has_article = regex.search(rf"(?i)\b(?:the|an?|such|any|each)\s+{regex.escape(stem)}\b", text)
                if has_article or len(words) == 1:
                    continue
            short_form = words[-1] if is_person else words[0].partition(".")[0]
            is_defined = regex.search(rf'(?i)["\u201c]{regex.escape(short_form)}[,.]?["\u201d]', text)
            has_short_form = len(compute_key(short_form)) >= MINIMUM_KEY_LENGTH and (
                is_person or not self._is_ordinary(short_form) or (stem != name and bool(is_defined))
            )
            entity_key = compute_key(short_form if has_short_form else stem)
            forms.setdefault(compute_key(stem), (entity_key, is_person))
            forms.setdefault(entity_key, (entity_key, False))
        return forms

    def _iterate_names(self, text: str) -> Iterator[tuple[str, str]]:
        """Yields each labelled name, in whole words and without lowercase words at its ends, and its label."""
        # The model relies on capitalization, which headings and the list of parties lack.
        text = CAPITALIZED_WORD.sub(lambda match: match[0].lower(), text)
        words = list(WORD.finditer(text))
        starts, ends = [word.start() for word in words], [word.end() for word in words]
        for window in self._select_windows(text):
            for entity in self._pipeline(text[window.start : window.end]):
                start, end = window.start + entity["start"], window.start + entity["end"]
                covered = words[bisect.bisect_right(ends, start) : bisect.bisect_left(starts, end)]
                covered = [word for word in covered if not (word[0].islower() and self._is_ordinary(word[0]))]
                if covered and entity["entity_group"] in (PERSON, ORGANIZATION):
                    end = (FOLLOWING_LEGAL_FORM.match(text, covered[-1].end()) or covered[-1]).end()
                    yield text[covered[0].start() : end], entity["entity_group"]

    def _select_windows(self, text: str) -> list[Span]:
        """Returns the surroundings of the first occurrences of each possible name. The rest would only cost time."""
        counts, windows = collections.Counter[str](), list[Span]()
        for match in CANDIDATE.finditer(text):
            counts[match[0]] += 1
            if counts[match[0]] > OCCURRENCE_LIMIT or (match[0].isalpha() and self._is_ordinary(match[0])):
                continue
            start = text.rfind(" ", 0, max(0, match.start() - CONTEXT_LENGTH)) + 1
            end = text.find(" ", match.end() + CONTEXT_LENGTH) % (len(text) + 1)
            windows.append(Span(windows.pop().start if windows and start <= windows[-1].end else start, end))
        return windows

    def _is_ordinary(self, text: str) -> bool:
        return not self._dictionary.unknown(regex.findall(r"\p{L}{2,}", ROLE.sub("", text)))

    def _create_name(self, has_given_name: bool, is_uppercase: bool, seed: int) -> str:
        self._faker.seed_instance(seed)
        surname = self._faker.last_name()
        name = f"{self._faker.first_name()} {surname}" if has_given_name else surname
        return name.upper() if is_uppercase else name
