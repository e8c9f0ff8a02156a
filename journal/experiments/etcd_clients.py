"""CPU time of one etcd read through four clients, at 25 reads a second. Needs h2 and grpcio."""

import asyncio
import base64
import ssl
import struct
import tempfile
import time
from pathlib import Path

import aiohttp
import grpc
import h2.connection
import h2.events
import hpack
import uvloop

from benchmarks.processes import read_cpu_seconds
from shardwire.local.etcd import EtcdCluster

METHOD = "/etcdserverpb.KV/Txn"
MESSAGE = b"\x12\x05\x0a\x03\x0a\x01a" * 3
BODY = struct.pack(">BI", 0, len(MESSAGE)) + MESSAGE
HEADERS = [(":method", "POST"), (":scheme", "https"), (":path", METHOD), (":authority", "etcd")]
HEADERS += [("content-type", "application/grpc"), ("te", "trailers")]
READ_COUNT = 40


def build_frame(kind, flags, stream_id, payload=b""):
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream_id) + payload


async def main(etcd):
    endpoint = next(m.endpoint for m in etcd.members if m is not etcd.find_leader())
    host, port = endpoint.removeprefix("https://").split(":")
    files = (etcd.ca_file, etcd.key_file, etcd.certificate_file)

    def create_context(protocol):
        context = ssl.create_default_context(cafile=etcd.ca_file)
        context.load_cert_chain(etcd.certificate_file, etcd.key_file)
        context.set_alpn_protocols([protocol])
        return context

    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=create_context("http/1.1")))
    value = base64.b64encode(bytes(1000)).decode()
    await session.post(f"{endpoint}/v3/kv/put", json={"key": "YQ==", "value": value})

    async def read_gateway():
        body = {"success": [{"request_range": {"key": "YQ=="}}] * 3}
        async with session.post(f"{endpoint}/v3/kv/txn", json=body) as response:
            await response.read()

    credentials = grpc.ssl_channel_credentials(*(Path(name).read_bytes() for name in files))
    channel = grpc.aio.secure_channel(f"{host}:{port}", credentials)
    call = channel.unary_unary(METHOD)

    async def read_grpcio():
        await call(MESSAGE)

    h2_reader, h2_writer = await asyncio.open_connection(host, port, ssl=create_context("h2"))
    state = h2.connection.H2Connection()
    state.initiate_connection()
    state.increment_flow_control_window(1 << 30)

    async def read_h2():
        stream_id = state.get_next_available_stream_id()
        state.send_headers(stream_id, HEADERS)
        state.send_data(stream_id, BODY, end_stream=True)
        h2_writer.write(state.data_to_send())
        events = []
        while not any(isinstance(event, h2.events.StreamEnded) for event in events):
            events = state.receive_data(await h2_reader.read(65536))

    reader, writer = await asyncio.open_connection(host, port, ssl=create_context("h2"))
    writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + build_frame(4, 0, 0))
    writer.write(build_frame(8, 0, 0, (1 << 30).to_bytes(4)))
    block = hpack.Encoder().encode([(*header, True) for header in HEADERS], huffman=False)
    stream_ids = iter(range(1, 1 << 30, 2))

    async def read_frames():
        stream_id = next(stream_ids)
        writer.write(build_frame(1, 4, stream_id, block) + build_frame(0, 1, stream_id, BODY))
        while True:
            word, flags, _ = struct.unpack(">IBI", await reader.readexactly(9))
            await reader.readexactly(word >> 8)
            if word & 255 == 1 and flags & 1:
                return

    async def stay_idle():
        pass

    pids = [member.pid for member in etcd.members]
    for read in [stay_idle, read_gateway, read_grpcio, read_h2, read_frames] * 2:
        await read()
        client_start, etcd_start, latencies = time.process_time(), read_cpu_seconds(pids), []
        for _ in range(READ_COUNT):
            start_time = time.monotonic()
            await read()
            latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(0.04 - latencies[-1])
        print(
            f"{read.__name__:13} p50 {sorted(latencies)[READ_COUNT // 2] * 1e3:.2f} ms, CPU ms: "
            f"client {(time.process_time() - client_start) * 1e3 / READ_COUNT:.2f}, "
            f"etcd {(read_cpu_seconds(pids) - etcd_start) * 1e3 / READ_COUNT:.2f}"
        )
    await session.close()


with tempfile.TemporaryDirectory() as directory, EtcdCluster(directory) as cluster:
    uvloop.run(main(cluster))
