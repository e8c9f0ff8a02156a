"""Finds every endpoint of a running node, generates requests from their types, and calls them."""

import http.client
import importlib
import json
import sys
from contextlib import closing

from msgspec import inspect

from shardwire.errors import PermissionDeniedError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.endpoint import Endpoint
from tests.rpc.servers import TIMEOUT, open_tls_socket


def list_log_records(node):
    return [json.loads(line) for line in node.read_log().splitlines() if line.startswith("{")]


def get_registered_ports(node):
    """Map each endpoint name and page path to "control" or "data"."""
    records = (record for record in list_log_records(node) if record["message"] == "registered")
    return {name: record["port"] for record in records for name in record["names"]}


def get_declared_endpoints():
    importlib.import_module("shardwire.node.main")
    modules = [module for name, module in list(sys.modules.items()) if name.startswith("shardwire")]
    values = (value for module in modules for value in vars(module).values())
    return {value.name: value for value in values if isinstance(value, Endpoint)}


class RequestGenerator:
    """Builds well-typed requests. `choose` picks among candidates, of which the first is valid."""

    def __init__(self, field_values, choose=lambda candidates: candidates[0]):
        self._field_values = field_values
        self._choose = choose

    def generate_request(self, endpoint):
        return self._generate_value(inspect.type_info(endpoint.request_type))

    def _generate_value(self, info):
        choose = self._choose
        match info:
            case inspect.StructType():
                assert info.cls is not NodeAddress, "only nodes may name an address in a request"
                values = {field.name: self._generate_field(field) for field in info.fields}
                return list(values.values()) if info.array_like else values
            case inspect.UnionType():
                return self._generate_value(choose(info.types[::-1]))
            case inspect.CollectionType():
                return [self._generate_value(info.item_type) for _ in range(choose([1, 0, 2, 5]))]
            case inspect.TupleType():
                return [self._generate_value(item) for item in info.item_types]
            case inspect.LiteralType():
                return choose(info.values)
        return choose(_SCALARS[type(info)])

    def _generate_field(self, field):
        if field.name in self._field_values and self._choose([True] * 7 + [False]):
            return self._field_values[field.name]
        return self._generate_value(field.type)


_SCALARS = {
    inspect.NoneType: [None],
    inspect.BoolType: [False, True],
    inspect.IntType: [1, 0, -1, 2, 2**31, 2**63 - 1, -(2**63), 2**64 - 1],
    inspect.FloatType: [10.0, 0.0, -1.0, 1e-300, 1e300],
    inspect.BytesType: [b"bytes", b"", b"\xff" * 100],
    inspect.StrType: ["0" * 32, "value", "value > 1", "", "*", "../a", "\0", "é" * 300, "(", "'"],
}


class NodeCaller:
    """Calls any endpoint or page of one node."""

    def __init__(self, node, credentials):
        self._address, self._credentials = node.config.address, credentials
        self._ports = get_registered_ports(node)
        self._control = ControlClient([self._address], credentials, TIMEOUT)
        self._data = DataClient(credentials)

    def close(self):
        self._control.close()
        self._data.close()

    def call(self, endpoint, request):
        if self._ports[endpoint.name] == "control":
            return self._control.call(endpoint, request)
        return self._data.call(self._address, endpoint, request, timeout=TIMEOUT)[0]

    def get_page(self, path):
        address, token = self._address, self._credentials.get_token(self._address.cluster)
        with closing(http.client.HTTPConnection(address.host, address.control_port)) as connection:
            connection.sock = open_tls_socket(address, address.control_port, self._credentials)
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            if response.status == http.HTTPStatus.UNAUTHORIZED:
                raise PermissionDeniedError(path)
            return response.read()
