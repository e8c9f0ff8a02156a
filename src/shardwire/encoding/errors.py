"""An error that readers handle by decoding fewer rows at a time."""

from shardwire.errors import InvalidRequestError


class TypeOverflowError(InvalidRequestError):
    """The rows do not fit in one array with the type's offsets or dictionary indices."""
