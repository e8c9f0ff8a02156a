"""Checks the types of users' arguments, and converts NumPy and pandas values to built-in ones."""

import math
from collections.abc import Iterable, Mapping
from typing import Annotated, Any, Literal, TypeVar, cast

import msgspec

from shardwire.arrays.messages import VersionName
from shardwire.errors import InvalidRequestError
from shardwire.model.column_spec import ColumnSpecs, check_column_limits
from shardwire.rpc.protocol import convert_to_builtin

Message = TypeVar("Message", bound=msgspec.Struct)
Timeout = Annotated[float, msgspec.Meta(gt=0)]
RangeIndexOption = Literal["column", "drop"] | None


def convert_argument(name: str, value: object, expected_type: Any) -> Any:
    """Return `value` as `expected_type`, or raise InvalidRequestError."""
    try:
        builtin = msgspec.to_builtins(value, enc_hook=convert_to_builtin, builtin_types=[bytes])
        # JSON would turn NaN into null, which means the default.
        if isinstance(builtin, float) and math.isnan(builtin):
            raise ValueError("NaN is not allowed")
        return msgspec.convert(builtin, expected_type)
    except (msgspec.ValidationError, TypeError, ValueError) as error:
        raise InvalidRequestError(f"invalid argument {name}: {error}") from None


def convert_version(name: str, value: object) -> str | None:
    return None if value is None else str(convert_argument(name, value, VersionName))


def convert_columns(columns: object) -> ColumnSpecs | None:
    """Convert a list of names, or a dict from output name to SQL expression."""
    if isinstance(columns, str):
        raise InvalidRequestError(f"columns must be a list of names, not the str {columns!r}")
    if isinstance(columns, Mapping):
        for name, text in columns.items():
            if not isinstance(name, str) or not isinstance(text, str):
                raise InvalidRequestError(
                    "invalid argument columns: a dict needs a str name and a str of SQL, got "
                    f"{repr(name)[:256]}: {repr(text)[:256]}"
                )
        specs = convert_argument("columns", list(columns.items()), ColumnSpecs)
    else:
        names = list(columns) if isinstance(columns, Iterable) else columns
        specs = convert_argument("columns", names, tuple[str, ...] | None)
    check_column_limits(specs)
    return cast(ColumnSpecs | None, specs)


def build_message(message_type: type[Message], **arguments: object) -> Message:
    """Return a message whose fields are the converted `arguments`."""
    types = {field.name: field.type for field in msgspec.structs.fields(message_type)}
    return message_type(
        **{name: convert_argument(name, value, types[name]) for name, value in arguments.items()}
    )


def require_instance(name: str, value: object, *expected_types: type) -> None:
    if not isinstance(value, expected_types):
        expected = " or ".join(expected_type.__name__ for expected_type in expected_types)
        raise InvalidRequestError(
            f"invalid argument {name}: expected {expected}, got {type(value).__name__}"
        )
