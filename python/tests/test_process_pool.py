import multiprocessing
import os
import signal

import pytest
from consortium import TIMEOUT_SECONDS

from sparsemerge.process_pool import create_process_pool


def start_pool_and_crash():
    pool = create_process_pool(3)
    pool.submit(os.getpid).result()
    os.kill(os.getpid(), signal.SIGKILL)


def test_processes_release_inherited_files_when_the_parent_is_killed():
    reader, writer = multiprocessing.Pipe(duplex=False)
    parent = multiprocessing.get_context("fork").Process(target=start_pool_and_crash)
    parent.start()
    writer.close()
    assert reader.poll(TIMEOUT_SECONDS)
    with pytest.raises(EOFError):
        reader.recv()
    parent.join()
    assert parent.exitcode == -signal.SIGKILL
