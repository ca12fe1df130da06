"""The package's exception types. Their exit codes equal those of the `sparsemerge` binary."""


class SparsemergeError(Exception):
    """A failure that the user can correct. The message names the cause and the next step."""

    exit_code = 1


class RevokedError(SparsemergeError):
    """The operator has revoked this member, so a restart does not help."""

    exit_code = 4
