"""The output of `sparsemerge member list`."""


def test_list_shows_the_suspension_of_an_invited_member(consortium):
    consortium.run_command("member", "invite", "firm", "--contracts=1000")
    consortium.run_command("member", "suspend", "firm")
    (member,) = consortium.run_command("member", "list")
    assert "suspended" in member["display_state"] + member.get("note", "")
