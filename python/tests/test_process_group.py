"""The start of the process group under torchrun."""

import subprocess
import sys

from consortium import TIMEOUT_SECONDS

PROGRAM = """
import datetime, os, time, weakref
from torch.distributed import distributed_c10d
from sparsemerge.training import processes

distributed_c10d.default_pg_timeout = datetime.timedelta(seconds=10)
if os.environ["RANK"] == "0":
    time.sleep(20)
with processes.join_process_group():
    assert processes.run_on_main(processes.get_rank) == 0
    assert processes.count_processes() == 2
    group = weakref.ref(processes.distributed.group.WORLD)
assert group() is None, "the process group's threads outlive it"
"""


def test_other_processes_wait_beyond_the_default_timeout_for_the_main_one(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    subprocess.run([*command, "--nproc-per-node=2", tmp_path / "program.py"], check=True, timeout=TIMEOUT_SECONDS)
