"""Typed TOML files, with errors that name the file, the key and the nearest valid key."""

import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w
from msgspec import Struct, inspect

from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name
from shardwire.system.private_files import write_private_file

Document = TypeVar("Document", bound=Struct)


def load_toml(path: str | Path, document_type: type[Document]) -> Document:
    try:
        table = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
        _reject_unknown_keys(table, inspect.type_info(document_type))
        return msgspec.convert(table, document_type)
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None
    except (ValueError, msgspec.ValidationError, InvalidRequestError) as error:
        raise InvalidRequestError(f"invalid configuration in {path}: {error}") from None


def save_toml(path: str | Path, document: Struct) -> None:
    """Write `document` with mode 0600."""
    write_private_file(Path(path), tomli_w.dumps(_remove_nulls(msgspec.to_builtins(document))))


def _remove_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return list(map(_remove_nulls, value))
    return value


def _reject_unknown_keys(value: object, expected: inspect.Type) -> None:
    if isinstance(expected, inspect.StructType | inspect.DataclassType) and isinstance(value, dict):
        field_types = {field.encode_name: field.type for field in expected.fields}
        for key, item in value.items():
            if key not in field_types:
                raise InvalidRequestError(f"unknown key {key!r}{suggest_name(key, field_types)}")
            _reject_unknown_keys(item, field_types[key])
    elif isinstance(expected, inspect.CollectionType) and isinstance(value, list):
        for item in value:
            _reject_unknown_keys(item, expected.item_type)
