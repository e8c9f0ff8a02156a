"""Imported before nodes are forked: installs the in-process faults and the selected defects."""

import logging
import os

from chaos.defects import DEFECTS, DEFECTS_VARIABLE, wrap_attribute
from chaos.history import CORRUPTION_MARKER
from chaos.switches import Switches, install_clock_skew, install_payload_corruption, map_switches
from shardwire.errors import CorruptDataError
from shardwire.node import main
from shardwire.store.segment import Segment


def _install_full_memory(switches: Switches) -> None:
    """Give the results of a full tmpfs, without filling the machine's own."""

    def fail_if_full(original, *arguments):
        if switches.is_memory_full:
            switches.is_triggered = True
            return 0
        return original(*arguments)

    wrap_attribute(Segment, "commit_pages")(fail_if_full)
    wrap_attribute(Segment, "get_available_bytes")(fail_if_full)


def _log_corruption() -> None:
    """Decryption rejects injected bit flips, so any other mismatch is a bug that a retry hides."""

    @wrap_attribute(CorruptDataError, "__init__")
    def log_error(initialize, error, *arguments):
        initialize(error, *arguments)
        logging.getLogger(__name__).error("%s: %s", CORRUPTION_MARKER, error)


@wrap_attribute(main, "run_node")
def _run_node_with_faults(run_node, config, **options) -> None:
    switches = map_switches(config.state_directory)
    install_clock_skew(switches)
    install_payload_corruption(switches)
    _install_full_memory(switches)
    if config.tls:
        _log_corruption()
    run_node(config, **options)


for _name in os.environ.get(DEFECTS_VARIABLE, "").split():
    DEFECTS[_name].install()
