"""Warnings about CSV columns that load without loss, but probably not as the user expects."""

import logging
import re
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

logger = logging.getLogger(__name__)

_NUMBER_PATTERN = r"^\s*[+-]?[0-9]*\.?[0-9]+([eE][+-]?[0-9]+)?\s*$"
_DATE_PATTERN = (
    r"(?i)^\s*([0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{2}([0-9]{2})?"
    r"|[0-9]{4}([-/.][0-9]{1,2}){2}(T[0-9]+)?"
    r"|([0-9]{1,2}[- ])?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[- ]"
    r"([0-9]{1,2},? )?[0-9]{4})\b"
)
# With a currency or percent sign, a decimal comma or thousands separators.
_FORMATTED_NUMBER_PATTERN = (
    r"^[\s\p{Sc}(\x{2212}-]*[0-9]+([,.'\p{Zs}][0-9]{3})*([.,][0-9]+)?[\p{Zs}\p{Sc}%)-]*$"
)


def warn_about_header(path: Path, schema: pa.Schema) -> None:
    """`schema` has the inferred types."""
    names = [field.name for field in schema if field.type not in (pa.string(), pa.null())]
    values = [
        name for name in names if any(re.match(p, name) for p in (_NUMBER_PATTERN, _DATE_PATTERN))
    ]
    if len(values) > len(names) / 2:
        logger.warning(
            "warning: the header of %s looks like data, for example %r; "
            "pass --column-names if the file has no header",
            path,
            values[0],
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
    elif pc.all(pc.match_substring_regex(others, _FORMATTED_NUMBER_PATTERN)).as_py():
        example, options = others[0], "--decimal-point, or save the numbers without formatting"
    else:
        return
    logger.warning("%s loads as text because of %r; see %s", subject, example.as_py(), options)
