"""Structured logs: one JSON object a line on standard error."""

import json
import logging
import traceback
from datetime import UTC, datetime

from shardwire.config import NodeConfig

_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Includes the fields of a record's `extra`, such as transfer_id."""

    def __init__(self, **common_fields: object) -> None:
        super().__init__()
        self._common_fields = common_fields

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(),
            "level": record.levelname.lower(),
            **self._common_fields,
            "logger": record.name,
            "message": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def _is_reportable(record: logging.LogRecord) -> bool:
    """Exclude uvloop's tracebacks for a TCP reset during TLS. The call fails by itself."""
    error, message = record.exc_info[1] if record.exc_info else None, record.getMessage()
    if isinstance(error, ConnectionResetError) and message.startswith("Future exception was never"):
        frames = traceback.extract_tb(error.__traceback__)
        return not any(frame.name.endswith("_on_handshake_complete") for frame in frames)
    is_reset = isinstance(error, RuntimeError) and "the handler is closed" in str(error)
    return not (is_reset and message.startswith("Fatal error on SSL"))


def configure_logging(config: NodeConfig, process: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(cluster=config.cluster, node=config.node, process=process))
    logging.basicConfig(handlers=[handler], force=True)
    logging.getLogger("shardwire").setLevel(config.log_level.upper())
    logging.getLogger("asyncio").addFilter(_is_reportable)
    logging.captureWarnings(True)
