"""Warnings about CSV columns that load without loss, but probably not as the user expects."""

import logging
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

logger = logging.getLogger(__name__)

_NUMBER_PATTERN = r"^\s*[+-]?[0-9]*\.?[0-9]+([eE][+-]?[0-9]+)?\s*$"
_DATE_PATTERN = (
    r"(?i)^\s*([0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{4}|[0-9]{4}(/[0-9]{1,2}){2}"
    r"|([0-9]{1,2}[- ])?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[- ]"
    r"([0-9]{1,2},? )?[0-9]{4})\b"
)


def warn_about_column(path: Path, field: pa.Field, sample: pa.Array) -> None:
    """`field` has the type that was inferred from the binary values in `sample`."""
    subject = f"warning: column {field.name!r} of {path}"
    if field.name != field.name.strip():
        logger.warning("%s has spaces around its name; names and text keep their spaces", subject)
    if not pa.types.is_string(field.type):
        return
    values = sample.view(pa.string()).drop_null()
    others = values.filter(pc.invert(pc.match_substring_regex(values, _NUMBER_PATTERN)))
    if 0 < len(others) <= len(values) / 2:
        example, options = others[0], "--null, --decimal-point or --type"
    elif pc.all(pc.match_substring_regex(values, _DATE_PATTERN)).as_py():
        example, options = values[0], "--timestamp-format or --type"
    else:
        return
    logger.warning("%s loads as text because of %r; see %s", subject, example.as_py(), options)
