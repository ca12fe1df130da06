"""Ctrl-Z must pause the agent together with the trainer, which then checks no contracts."""

import os

from sparsemerge.agent.client import start_agent


def test_agent_is_in_the_process_group_of_the_trainer_and_exits_with_it(consortium):
    with start_agent(consortium.enroll_member("firm")) as agent:
        assert os.getpgid(agent.pid) == os.getpgrp()
    assert agent.returncode == 0
