"""Decides who fetches each further chunk of a request: its stream, or another one.

The unclaimed indices are the unread bytes of a local socket. The kernel gives each to one reader,
so a bulk process claims chunks without a call to the worker, and the worker takes chunks back
without a race. No lock exists that a stopped process could hold.
"""

import socket


class ChunkClaims:
    def __init__(self, chunk_count: int) -> None:
        self._socket, writer = socket.socketpair()
        with writer:
            writer.sendall(bytes(range(1, chunk_count)))
        # The worker's upper bound on the unclaimed chunks.
        self.max_count = chunk_count - 1

    def close(self) -> None:
        self._socket.close()

    def claim_index(self) -> int:
        """Return the index of the next chunk, or 0 if none is left."""
        return int.from_bytes(self._socket.recv(1))

    def take_back(self, share: float = 1.0) -> list[int]:
        """Return the indices of this share of the unclaimed chunks, rounded up."""
        if self.max_count:
            self.max_count = len(self._socket.recv(self.max_count, socket.MSG_PEEK))
        if not (count := self.max_count - int(self.max_count * (1 - share))):
            return []
        self.max_count -= count
        return list(self._socket.recv(count))
