"""Preloaded into nodes, so that each port logs the names that it really serves."""

import logging

from shardwire.rpc.control_server import ControlServer
from shardwire.rpc.data_server import DataServer


def log_names_on_listen(server_type, port, list_names):
    listen = server_type.listen

    def log_and_listen(server, *arguments):
        fields = {"port": port, "names": list_names(server)}
        logging.getLogger("shardwire").info("registered", extra=fields)
        return listen(server, *arguments)

    server_type.listen = log_and_listen


log_names_on_listen(DataServer, "data", lambda server: list(server.endpoints))
log_names_on_listen(
    ControlServer, "control", lambda server: [route.name for route in server.routes.values()]
)
