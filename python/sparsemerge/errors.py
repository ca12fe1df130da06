"""The package's exception type."""


class SparsemergeError(Exception):
    """A failure that the user can correct. The message names the cause and the next step."""
