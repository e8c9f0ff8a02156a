import asyncio
import socket

import pytest

from shardwire.rpc.stream_pool import Stream, StreamPool


class EchoTarget:
    """Opens a stream for each permit in `handshakes`, and replies while `may_reply` is set."""

    def __init__(self, permit_count):
        self.handshakes = asyncio.Semaphore(permit_count)
        self.may_reply = asyncio.Event()
        self.has_request = asyncio.Event()
        self.attempt_count = 0
        self.pool = StreamPool(self.open_stream)
        self._tasks = []

    async def open_stream(self, target):
        self.attempt_count += 1
        await self.handshakes.acquire()
        client, server = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        self._tasks.append(asyncio.create_task(self.echo_lines(*server)))
        return Stream(*client)

    async def echo_lines(self, reader, writer):
        while line := await reader.readline():
            self.has_request.set()
            await self.may_reply.wait()
            writer.write(line)
        writer.close()

    def start_call(self, line, endpoint_name="echo"):
        call = self.pool.send_request(0, endpoint_name, line, asyncio.StreamReader.readline)
        return asyncio.create_task(call)

    async def close(self):
        self.pool.close()
        await asyncio.gather(*self._tasks)


def test_burst_shares_a_stream_while_a_handshake_is_slow():
    async def run_burst():
        target, lines = EchoTarget(1), [b"%d\n" % index for index in range(50)]
        target.may_reply.set()
        assert await asyncio.gather(*map(target.start_call, lines)) == lines
        assert target.attempt_count == 2
        await target.close()

    asyncio.run(run_burst())


def test_call_does_not_wait_behind_the_burst_of_another_endpoint():
    async def run_burst():
        target, replies = EchoTarget(1), []
        target.may_reply.set()
        calls = [target.start_call(b"poll\n") for _ in range(50)]
        calls.append(target.start_call(b"query\n", "query"))
        for call in calls:
            call.add_done_callback(lambda done: replies.append(done.result()))
        await asyncio.gather(*calls)
        assert replies.index(b"query\n") == 1
        await target.close()

    asyncio.run(run_burst())


def test_stream_of_a_cancelled_call_is_reused_without_its_reply():
    async def cancel_call():
        target = EchoTarget(1)
        cancelled = target.start_call(b"first\n")
        await target.has_request.wait()
        cancelled.cancel()
        target.may_reply.set()
        assert await target.start_call(b"second\n") == b"second\n"
        await target.close()

    asyncio.run(cancel_call())


def test_connection_error_fails_every_waiting_call():
    async def refuse_connection(target):
        raise ConnectionRefusedError

    async def run_calls():
        pool = StreamPool(refuse_connection)
        calls = [asyncio.create_task(pool.send_request(0, "echo", b"", None)) for _ in range(3)]
        for call in calls:
            with pytest.raises(ConnectionRefusedError):
                await call

    asyncio.run(run_calls())
