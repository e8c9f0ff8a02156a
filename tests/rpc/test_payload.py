import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest

from shardwire.rpc.payload import LARGE_SEGMENT_BYTES, SEGMENT_BYTES, PayloadReader, send_payload

KEY = os.urandom(32)
SEALED_BYTES = SEGMENT_BYTES + 16


def split_randomly(content, generator):
    offsets = sorted(generator.randint(0, len(content)) for _ in range(generator.randrange(12)))
    return [memoryview(content)[a:b] for a, b in pairwise([0, *offsets, len(content)])]


def run_socket_pair(send, receive):
    sender, receiver = socket.socketpair()

    def send_and_close():
        with sender:
            send(sender)

    with ThreadPoolExecutor(1) as executor, receiver:
        executor.submit(send_and_close)
        return receive(receiver)


def encode_payload(views, key):
    return run_socket_pair(
        lambda stream: send_payload(stream, views, key),
        lambda stream: b"".join(iter(lambda: stream.recv(1 << 20), b"")),
    )


def decode_payload(wire_bytes, outputs, key):
    def receive(stream):
        reader = PayloadReader(stream, sum(map(len, outputs)), key, lambda byte_count: None)
        for output in outputs:
            reader.read_into(output)

    run_socket_pair(lambda stream: stream.sendall(wire_bytes), receive)


@pytest.mark.parametrize("key", [KEY, b""], ids=["encrypted", "plaintext"])
@pytest.mark.parametrize(
    "size", [0, 1, SEGMENT_BYTES, SEGMENT_BYTES + 1, 4 * SEGMENT_BYTES - 1, LARGE_SEGMENT_BYTES + 1]
)
def test_sender_and_receiver_may_split_a_payload_differently(key, size):
    generator = random.Random(size)
    for _ in range(10):
        content, output = generator.randbytes(size), bytearray(size)
        wire_bytes = encode_payload(split_randomly(content, generator), key)
        decode_payload(wire_bytes, split_randomly(output, generator), key)
        assert output == content


def test_equal_segments_have_different_ciphertexts():
    wire_bytes = encode_payload([memoryview(bytes(2 * SEGMENT_BYTES))], KEY)
    assert bytes(16) not in wire_bytes
    assert wire_bytes[:16] != wire_bytes[SEALED_BYTES : SEALED_BYTES + 16]


@pytest.mark.parametrize(
    "modify",
    [
        lambda wire: wire[:-1] + bytes([wire[-1] ^ 1]),
        lambda wire: wire[SEALED_BYTES:] + wire[:SEALED_BYTES],
        lambda wire: wire[:SEALED_BYTES] * 2,
        lambda wire: wire[:SEALED_BYTES],
        lambda wire: encode_payload([memoryview(bytes(2 * SEGMENT_BYTES))], os.urandom(32)),
    ],
    ids=["bit flip", "reordered", "repeated", "truncated", "other payload"],
)
def test_modified_ciphertext_is_rejected(modify):
    wire_bytes = modify(encode_payload([memoryview(bytes(2 * SEGMENT_BYTES))], KEY))
    with pytest.raises(ConnectionError):
        decode_payload(wire_bytes, [bytearray(2 * SEGMENT_BYTES)], KEY)
