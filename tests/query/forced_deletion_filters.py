"""Preloaded into nodes: each delete stores filters, as if the nodes were full."""

from shardwire.errors import InsufficientMemoryError
from shardwire.query import replacement

delete_rows = replacement.ReplacementWriter._delete_rows


def delete_rows_on_full_node(writer, base, derivation, rewritten):
    def derive_in_headroom(derivations, timeout, uses_headroom, *, verifies):
        if not uses_headroom:
            raise InsufficientMemoryError("memory budget exceeded")
        return writer._derive_on_holders(derivations, timeout, True, verifies=verifies)

    full_writer = replacement.ReplacementWriter.__new__(replacement.ReplacementWriter)
    vars(full_writer).update(vars(writer), _derive_on_holders=derive_in_headroom)
    return delete_rows(full_writer, base, derivation, rewritten)


replacement.ReplacementWriter._delete_rows = delete_rows_on_full_node
replacement._MAX_VECTOR_SHARE = replacement.PAGE_BYTES = 0
