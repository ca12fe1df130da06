"""A terminal's signals reach only the trainer, which stops its agent with one signal."""

import os

from sparsemerge.agent.client import start_agent


def test_agent_is_outside_the_process_group_of_the_trainer_and_exits_with_it(consortium):
    with start_agent(consortium.enroll_member("firm")) as agent:
        assert os.getpgid(agent.pid) != os.getpgrp()
    assert agent.returncode == 0
