"""Member names in the arguments of the operator's commands."""

import pytest
from consortium import TIMEOUT_SECONDS

USAGE_EXIT_CODE = 2


@pytest.mark.parametrize("arguments", [["revoke"], ["invite", "--reinvite"]])
def test_name_that_is_not_utf8_changes_no_member(consortium, arguments):
    stored_name = "M\N{REPLACEMENT CHARACTER}ller"
    consortium.enroll_member(stored_name)
    process = consortium.start_process("change", consortium.binary, "member", *arguments, b"M\xfcller")
    assert process.wait(TIMEOUT_SECONDS) == USAGE_EXIT_CODE
    assert "expected UTF-8" in consortium.read_log("change")
    assert consortium.run_command("member", "list")[0]["state"] == "active"
    assert consortium.run_command("member", "revoke", stored_name)["state"] == "revoked"
