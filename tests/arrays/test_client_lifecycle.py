"""A client works, or fails clearly, after a fork, Ctrl-C or the end of the main thread."""

import os
import pickle
import subprocess
import sys
import textwrap

import numpy as np
import pytest

ROW_COUNT = 2_000_000
PREAMBLE = f"""
import os, random, signal, sys, threading, time
import shardwire

client = shardwire.connect(sys.argv[1])

def check_rows(reader):
    assert len(reader.read_all()) == {ROW_COUNT}
"""


@pytest.fixture(scope="module")
def run_script(platform, lab):
    lab.write("numbers", {"x": np.arange(ROW_COUNT)})

    def run_script(source):
        script = PREAMBLE + textwrap.dedent(source)
        command = [sys.executable, "-c", script, platform.get_profile_path("lab")]
        return subprocess.check_output(command, text=True, timeout=120)

    return run_script


def test_exit_of_child_keeps_its_parents_reader_and_write(run_script):
    run_script("""
        with client.read("numbers") as reader, client.begin_write("a", reader.schema, 1) as write:
            reader.read_next_batch()
            if not os.fork():
                try:
                    reader.read_all()
                except shardwire.InvalidRequestError as error:
                    sys.exit("fork" not in str(error))
                sys.exit(1)
            assert os.wait()[1] == 0
            assert any(pin.array == "numbers" for pin in client.list_outbound())
            write.commit([client.stage_shard(write.handle, 0, reader)])
    """)


def test_child_loads_kernels_after_a_fork_during_a_load(run_script):
    run_script("""
        import shardwire.client.reading
        from numba.core.compiler_lock import global_compiler_lock
        from shardwire.encoding import warm_up

        thread = threading.Thread(target=warm_up)
        thread.start()
        while thread.is_alive() and "unlocked" in repr(global_compiler_lock._lock):
            time.sleep(0.001)
        if not (pid := os.fork()):
            signal.alarm(60)
            check_rows(client.read("numbers"))
            os._exit(0)
        assert os.waitpid(pid, 0)[1] == 0
    """)


def test_first_calls_work_after_the_main_thread_has_returned(run_script):
    output = run_script("""
        def run_commands():
            threading.main_thread().join()
            client.write("b", client.read("numbers"))
            client.write("c", client.read("b", keys={"x": [1, 2]}).read_pandas())
            print(client.query("SELECT sum(x) FROM c")[0][0], bool(client.list_partitions("b")))

        threading.Thread(target=run_commands).start()
    """)
    assert output == "3 True\n"


def test_process_reads_and_exits_after_interrupted_reads(run_script):
    run_script("""
        client.write("d", {"x": range(1000)})
        client.read("d").read_all()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        random.seed(0)
        for _ in range(300):
            try:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.01))
                while signal.getitimer(signal.ITIMER_REAL)[0]:
                    client.read("d").read_all()
                time.sleep(1)
            except KeyboardInterrupt:
                pass
        check_rows(client.read("numbers"))
    """)


def test_unpickled_clients_share_their_connections(lab):
    descriptor_count = len(os.listdir("/proc/self/fd"))
    clients = [pickle.loads(pickle.dumps(lab)) for _ in range(100)]
    clients[0].close()
    for client in clients:
        client.list_arrays()
    assert len(os.listdir("/proc/self/fd")) < descriptor_count + 20
