import contextlib
import logging
import random
import socket
import tracemalloc

import pytest

from shardwire.errors import ShardwireError
from shardwire.limits import MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES
from shardwire.rpc import frames
from tests.rpc.servers import ECHO, TIMEOUT, Text, open_tls_socket
from tests.template_process import call_in_new_process

VALID_FRAME = frames.encode_frame(ECHO.name, Text("text"))
VALID_HTTP_REQUEST = b"POST /v4/echo HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{}"
# MessagePack headers of a huge array, map and string, and deep nesting.
SPECIAL_BYTES = [
    b"\xdd\x7f\xff\xff\xff",
    b"\xdf\x7f\xff\xff\xff",
    b"\xdb\xff\xff\xff\xff",
    b"\x91" * 5000,
]


def mutate_bytes(content, generator):
    mutated = bytearray(content)
    for _ in range(generator.randint(1, 3)):
        start = generator.randint(0, len(mutated))
        size = generator.randrange(5)
        mutated[start : start + size] = generator.choice(
            [generator.randbytes(size), b"\xff" * size, b"", generator.choice(SPECIAL_BYTES)]
        )
    return bytes(mutated)


def parse_frame(content, message_type):
    prefix = frames.parse_prefix(content[: frames.PREFIX_BYTES].ljust(frames.PREFIX_BYTES))
    assert prefix.body_size <= MAX_MESSAGE_BYTES + 512
    assert prefix.payload_size <= MAX_PAYLOAD_BYTES
    frame = frames.parse_body(prefix, content[frames.PREFIX_BYTES :])
    return frames.decode_response(frame, message_type)


def measure_parser_peak_bytes(seed):
    generator = random.Random(seed)
    valid = frames.encode_frame(frames.SUCCESS, {"key": [(Text("a"), Text("b")), ()]})
    tracemalloc.start()
    try:
        for _ in range(4000):
            with contextlib.suppress(ShardwireError):
                parse_frame(mutate_bytes(valid, generator), dict[str, list[tuple[Text, ...]]])
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    return peak_bytes


@pytest.mark.parametrize("seed", range(3))
def test_frame_parser_raises_only_shardwire_errors_in_bounded_memory(seed):
    assert call_in_new_process(measure_parser_peak_bytes, seed) < 16 << 20


@pytest.mark.parametrize(
    ("port_name", "valid"),
    [("data_port", VALID_FRAME), ("control_port", VALID_HTTP_REQUEST)],
    ids=["data_port", "control_port"],
)
def test_port_survives_mutated_requests(
    servers, control_client, data_client, caplog, port_name, valid
):
    generator, address = random.Random(1), servers.address
    for _ in range(150):
        with open_tls_socket(address, getattr(address, port_name), servers.credentials) as stream:
            stream.sendall(mutate_bytes(valid * 2, generator))
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_WR)
            # A server that hangs raises TimeoutError here.
            with contextlib.suppress(ConnectionError):
                while stream.recv(4096):
                    pass

    assert control_client.call(ECHO, Text("text")) == Text("text")
    assert data_client.call(address, ECHO, Text("text"), timeout=TIMEOUT)[0] == Text("text")
    assert [record for record in caplog.records if record.levelno >= logging.ERROR] == []
