"""The package's exception types. Their exit codes equal those of the `sparsemerge` binary."""

import contextlib
import errno
from collections.abc import Iterator

# The error of a write has no path.
FULL_DISK_ADVICE = "free space on the disk of the member directory, of the output or of TMPDIR, and start again"


class SparsemergeError(Exception):
    """A failure that the user can correct. The message names the cause and the next step."""

    exit_code = 1


class RevokedError(SparsemergeError):
    """The operator has revoked this member, so a restart does not help."""

    exit_code = 4

    def __init__(
        self, message: str = "the operator has revoked this member; ask the operator for a new invitation"
    ) -> None:
        super().__init__(message)


class RunReplacedError(SparsemergeError):
    """The operator has started another run, whose model can differ."""

    def __init__(self, message: str = "the operator has replaced the run with a new one; restart the trainer") -> None:
        super().__init__(message)


class RunReplacedBeforeTrainingError(RunReplacedError):
    """The run for which the model was prepared was replaced before its first task."""


class UndecidedResultError(SparsemergeError):
    """The run has finished, but too few members have voted, so the model holds no accepted version."""

    exit_code = 5


class RunDeclinedError(SparsemergeError):
    """The member's policy refuses the run. The message names the lines of member.toml that would accept it."""


class ContractWithdrawnError(SparsemergeError):
    """A contract was withdrawn during training, so the model and the optimizer's state must be dropped."""


class BudgetExhaustedError(SparsemergeError):
    """The member has left the run, because its privacy budget allows no further step."""


class NoDataError(SparsemergeError):
    """The member's data has nothing to train on."""


@contextlib.contextmanager
def convert_full_disk_error() -> Iterator[None]:
    """Raises SparsemergeError in place of the OSError of a full disk or an exhausted quota."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise SparsemergeError(f"{error}; {FULL_DISK_ADVICE}") from error
        raise
