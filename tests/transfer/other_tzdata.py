"""Preloaded into nodes: while a marker file exists, local times are one hour later."""

import os

from msgspec.structs import replace

from shardwire.expressions import calendar
from shardwire.transfer import source

find_offsets, encode_record = calendar.find_offsets, source.encode_record


def is_upgraded():
    return os.path.exists(os.environ["TZDATA_MARKER"])


def encode_with_release(record):
    if isinstance(record, tuple) and record[0] is source.OWN_RELEASE and is_upgraded():
        record = replace(record[0], tzdata="upgraded"), *record[1:]
    return encode_record(record)


calendar.find_offsets = lambda *arguments: find_offsets(*arguments) + 3600 * is_upgraded()
source.encode_record = encode_with_release
