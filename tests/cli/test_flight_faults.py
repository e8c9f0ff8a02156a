import json
import signal
import subprocess
import sys

import numpy as np
import pytest
from pyarrow import flight

from shardwire import LocalPlatform
from tests.cli.test_flight import build_options, run_gateway


def test_error_in_mid_stream_keeps_its_status():
    """BL1."""
    with LocalPlatform({"lab": 2}) as platform, run_gateway(platform) as uri:
        shards = [{"x": [1.0]}, {"x": np.random.default_rng(0).random(24_000_000)}]
        platform.connect("lab").write_shards("events", shards, replicas=1)
        options, gateway = build_options(platform.get_credentials("lab").token), flight.connect(uri)
        info = gateway.get_flight_info(flight.FlightDescriptor.for_path("events"), options)
        reader = gateway.do_get(info.endpoints[1].ticket, options)
        reader.read_chunk()
        platform.get_node("lab", 1).kill()
        with pytest.raises(flight.FlightUnavailableError):
            reader.read_all()


def test_interrupt_ends_gateway_with_open_stream(platform, lab, array_name):
    """BL2."""
    lab.write(array_name, {"x": np.zeros(24_000_000)})
    options = build_options(platform.get_credentials("lab").token)
    profile = platform.get_profile_path("lab")
    command = [sys.executable, "-m", "shardwire", "flight", "--port=0", "--json", "-p", profile]
    with subprocess.Popen(
        command,
        stdout=subprocess.PIPE,
        # A shell's background job inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        try:
            gateway = flight.connect(json.loads(process.stdout.readline())["uri"])
            info = gateway.get_flight_info(flight.FlightDescriptor.for_path(array_name), options)
            reader = gateway.do_get(info.endpoints[0].ticket, options)
            reader.read_chunk()
            process.send_signal(signal.SIGINT)
            assert process.wait(20) == 130
        finally:
            process.kill()
