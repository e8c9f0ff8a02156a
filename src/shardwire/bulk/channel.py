"""The connection between one thread or fiber of the worker and one thread of a bulk process.

The two ends take turns, so at most one message is in transit. Both run the same code as the same
user, so messages are pickled. These types are passed by reference:

- A BlockTable in the store's segment, which both processes map.
- A socket, as a descriptor that stays valid, and blocks, until the call returns.
- The store's SegmentMapping, which stands for the other process's own.
- A SharedMemory, which the caller keeps until the call returns.
- A Callback, which runs on the waiting thread of the end that has passed it.

The caller's thread is charged with the CPU time and the working memory of its call, and its
cancellation ends the call.
"""

import array
import io
import os
import pickle
import select
import socket
import struct
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from functools import partial
from ssl import SSLSocket
from typing import Any, Generic, NamedTuple, ParamSpec, TypeVar

import shardwire.encoding
import shardwire.store  # noqa: F401 (before their submodules, or threads can deadlock)
from shardwire.bulk.shared_memory import SharedMemory, attach_shared_memory
from shardwire.concurrency.cancellation import require_active_caller, watch_cancellation
from shardwire.concurrency.fibers import is_fiber, wait_for_descriptor
from shardwire.concurrency.threads import record_remote_cpu_seconds
from shardwire.concurrency.working_memory import RemoteReservation
from shardwire.encoding.jit import Words3D
from shardwire.encoding.tables import BlockTable
from shardwire.errors import ShardwireError
from shardwire.store.segment import MappedSegment, SegmentMapping
from shardwire.system.tracebacks import discard_tracebacks

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_SIZE = struct.Struct("<Q")
_FIRST_READ_BYTES = 16 << 10
_MAX_DESCRIPTOR_COUNT = 4

_receiving_channel = ContextVar["Channel"]("receiving_channel")


class ChannelClosedError(Exception):
    """The other process has exited, or the channel is unusable."""


class Callback(Generic[Parameters, Result]):
    """Marks a function that the other process may call, and that runs in this one."""

    def __init__(self, function: Callable[Parameters, Result]) -> None:
        self.function = function

    def __call__(self, *arguments: Parameters.args, **options: Parameters.kwargs) -> Result:
        return self.function(*arguments, **options)


class _Call(NamedTuple):
    # A module's function, or the index of one of the other end's callbacks.
    function: Callable[..., Any] | int
    arguments: tuple[Any, ...]


class _Reply(NamedTuple):
    result: Any
    error: Exception | None
    cpu_seconds: float


class Channel:
    def __init__(self, stream: socket.socket, mapping: SegmentMapping) -> None:
        """`mapping` is this process's."""
        self.stream = stream
        self._mapping = mapping
        self._address: int = mapping.memory.ctypes.data
        self._callbacks: list[Callable[..., Any]] = []
        self._sent_descriptors: list[int] = []
        # Those of the latest message, until its objects have taken them.
        self._received_descriptors: dict[int, int] = {}
        # Each with the mode in which the other end left it.
        self._received_sockets: list[tuple[socket.socket, bool]] = []
        self._is_serving = False
        # Whether the latest call that this end has served reserved working memory.
        self.had_reservation = False

    def call_function(self, function: Callable[..., Any] | int, *arguments: Any) -> Any:
        """Run `function` at the other end, and serve its callbacks until it returns."""
        callback_count = len(self._callbacks)
        try:
            self._send_message(_Call(function, arguments))
            while isinstance(message := self._receive_message(), _Call):
                self._answer_call(message)
        except MemoryError:
            # The other end may still be working, and the next call would get its reply.
            raise ChannelClosedError("no memory was free for a message") from None
        finally:
            del self._callbacks[callback_count:]
        record_remote_cpu_seconds(message.cpu_seconds)
        if message.error is not None:
            raise message.error
        return message.result

    def serve_call(self) -> None:
        self._is_serving = True
        try:
            self._answer_call(self._receive_message())
        finally:
            self._close_sockets()

    def _close_sockets(self) -> None:
        while self._received_sockets:
            stream, was_blocking = self._received_sockets.pop()
            os.set_blocking(stream.fileno(), was_blocking)
            stream.close()

    def _answer_call(self, call: _Call) -> None:
        function, is_callback = call.function, isinstance(call.function, int)
        if isinstance(function, int):
            function = self._callbacks[function]
        start_seconds, result, failure = time.thread_time(), None, None
        try:
            with self._act_for_caller() if self._is_serving else nullcontext():
                result = function(*call.arguments)
        except ChannelClosedError:
            raise
        except Exception as error:
            if not isinstance(error, ShardwireError | OSError):
                error.add_note(traceback.format_exc())
            discard_tracebacks(failure := error)
        if not is_callback:
            self._close_sockets()
        self._send_message(_Reply(result, failure, time.thread_time() - start_seconds))

    @contextmanager
    def _act_for_caller(self) -> Iterator[None]:
        require_active = partial(self.call_function, require_active_caller)
        reservation = RemoteReservation(self.call_function)
        try:
            with watch_cancellation(require_active), reservation:
                yield
        finally:
            self.had_reservation = reservation.is_counted

    def _send_message(self, message: _Call | _Reply) -> None:
        output = io.BytesIO()
        output.seek(_SIZE.size)
        pickler = pickle.Pickler(output, pickle.HIGHEST_PROTOCOL)
        pickler.dispatch_table = {
            BlockTable: self._reduce_table,
            Callback: self._reduce_callback,
            MappedSegment: _reduce_mapping,
            SharedMemory: self._reduce_shared_memory,
            socket.socket: self._reduce_socket,
            SSLSocket: self._reduce_socket,
        }
        pickler.dump(message)
        content, descriptors, self._sent_descriptors = (
            output.getbuffer(),
            self._sent_descriptors,
            [],
        )
        _SIZE.pack_into(content, 0, len(content))
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", descriptors))]
        flags = socket.MSG_DONTWAIT if is_fiber() else 0
        try:
            content = content[self.stream.sendmsg([content], rights * bool(descriptors), flags) :]
            while content:
                self._yield_until(select.POLLOUT)
                content = content[self.stream.send(content, flags) :]
        except OSError as error:
            raise ChannelClosedError(str(error)) from None

    def _yield_until(self, events: int) -> None:
        """A thread waits in its next call instead."""
        if is_fiber():
            wait_for_descriptor(self.stream.fileno(), events)

    def _receive_message(self) -> Any:
        try:
            content = self._receive_content()
            _receiving_channel.set(self)
            return pickle.loads(content)
        finally:
            while self._received_descriptors:
                os.close(self._received_descriptors.popitem()[1])

    def _receive_content(self) -> memoryview:
        try:
            self._yield_until(select.POLLIN)
            content, descriptors, flags, _ = socket.recv_fds(
                self.stream, _FIRST_READ_BYTES, _MAX_DESCRIPTOR_COUNT
            )
            self._received_descriptors.update(enumerate(descriptors))
            if len(content) < _SIZE.size or flags & socket.MSG_CTRUNC:
                raise ChannelClosedError("the connection ended, or no descriptor was free")
            message = memoryview(content)
            if (size := _SIZE.unpack_from(content)[0]) > len(content):
                message = memoryview(bytearray(size))
                message[: len(content)], missing = content, message[len(content) :]
                while missing:
                    self._yield_until(select.POLLIN)
                    if not (count := self.stream.recv_into(missing)):
                        raise ChannelClosedError("the connection ended inside a message")
                    missing = missing[count:]
        except OSError as error:
            raise ChannelClosedError(str(error)) from None
        return message[_SIZE.size :]

    def _reduce_table(self, table: BlockTable) -> tuple[Any, ...]:
        offset = table.memory.ctypes.data - self._address
        if 0 <= offset < len(self._mapping.memory):
            return _load_table, (offset, len(table.memory), table.entries)
        return BlockTable, tuple(table)

    def _reduce_callback(self, callback: Callback[..., Any]) -> tuple[Any, ...]:
        self._callbacks.append(callback.function)
        return _load_callback, (len(self._callbacks) - 1,)

    def _reduce_shared_memory(self, memory: SharedMemory) -> tuple[Any, ...]:
        self._sent_descriptors.append(memory.descriptor)
        return _load_shared_memory, (len(self._sent_descriptors) - 1, memory.key)

    def _reduce_socket(self, stream: socket.socket) -> tuple[Any, ...]:
        self._sent_descriptors.append(stream.fileno())
        return _load_socket, (len(self._sent_descriptors) - 1,)


def _reduce_mapping(mapping: SegmentMapping) -> tuple[Any, ...]:
    return _load_mapping, ()


def _load_mapping() -> SegmentMapping:
    return _receiving_channel.get()._mapping


def _load_table(offset: int, size: int, entries: Words3D) -> BlockTable:
    return BlockTable(_load_mapping().memory[offset : offset + size], entries)


def _load_callback(index: int) -> Callable[..., Any]:
    return partial(_receiving_channel.get().call_function, index)


def _load_shared_memory(index: int, key: bytes) -> SharedMemory:
    return attach_shared_memory(_receiving_channel.get()._received_descriptors[index], key)


def _load_socket(index: int) -> socket.socket:
    channel = _receiving_channel.get()
    stream = socket.socket(fileno=channel._received_descriptors.pop(index))
    channel._received_sockets.append((stream, os.get_blocking(stream.fileno())))
    os.set_blocking(stream.fileno(), True)
    return stream
