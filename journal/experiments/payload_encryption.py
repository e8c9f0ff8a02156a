"""CPU cost of the data port with three payload encodings.

Run from the repository root: python -m journal.experiments.payload_encryption
"""

import multiprocessing
import os
import ssl
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from shardwire.rpc import payload
from shardwire.rpc.data_client import DataClient
from shardwire.security.credentials import ClusterAuthority
from tests.rpc.servers import Servers, Text, declare_endpoint

FETCH, GET_CPU_TIME = declare_endpoint("fetch"), declare_endpoint("get_cpu_time")
CHUNK = os.urandom(2 << 20)
CHUNK_COUNT = 512


def run_server(authority, tls, pipe):
    def send_chunk(request, call):
        call.reply_payload = [CHUNK]
        return request

    servers = Servers(authority, tls=tls)
    servers.data.register(FETCH, send_chunk)
    servers.data.register(GET_CPU_TIME, lambda *_: Text(str(time.process_time())))
    pipe.send(servers.address)
    pipe.recv()


def measure_mode(authority, mode, stream_count):
    # For "tls-records", send the otherwise unencrypted payload through the TLS layer.
    socket_type = ssl.SSLSocket if mode == "tls-records" else ssl.SSLSocket.__base__
    payload.socket = SimpleNamespace(socket=socket_type)
    pipe, server_pipe = multiprocessing.Pipe()
    tls = mode == "aes-gcm"
    server = multiprocessing.Process(target=run_server, args=(authority, tls, server_pipe))
    server.start()
    address, client = pipe.recv(), DataClient(authority.get_admin_credentials(tls=tls))

    def fetch_chunks(chunk_count):
        output = bytearray(len(CHUNK))
        for _ in range(chunk_count):
            with client.open_call(address, FETCH, Text(), timeout=30) as call:
                call.read_into(output)
        assert output == CHUNK

    def read_cpu_times():
        response, _ = client.call(address, GET_CPU_TIME, Text(), timeout=30)
        return float(response.text), time.process_time()

    before = read_cpu_times()
    with ThreadPoolExecutor(stream_count) as executor:
        list(executor.map(fetch_chunks, [CHUNK_COUNT // stream_count] * stream_count))
    after = read_cpu_times()
    client.close()
    server.kill()
    gigabytes = CHUNK_COUNT * len(CHUNK) / 1e9
    return "/".join(f"{(b - a) / gigabytes:.2f}" for a, b in zip(before, after, strict=True))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        authority = ClusterAuthority.create("cluster", directory)
        print("sender/receiver CPU seconds per GB")
        for stream_count in (1, 1, 1, 8, 8, 8):
            modes = ("tls-records", "aes-gcm", "plaintext")
            print(stream_count, {m: measure_mode(authority, m, stream_count) for m in modes})
