import json
import subprocess
import sys
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from pyarrow import flight

from shardwire.sample_data import generate_events
from shardwire.security.credentials import ClusterAuthority

EVENTS = pa.table(generate_events(5, 0, 20_000))
EVENTS = EVENTS.append_column("site_code", EVENTS["site"].dictionary_encode())


@contextmanager
def run_gateway(platform, *options):
    profile = platform.get_profile_path("lab")
    command = [sys.executable, "-m", "shardwire", "flight", "--port=0", "--json", "-p", profile]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())["uri"]
        finally:
            process.kill()


def build_options(token):
    return flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])


def read_endpoints(gateway, info, options):
    return [gateway.do_get(endpoint.ticket, options).read_all() for endpoint in info.endpoints]


@pytest.fixture(scope="module")
def gateway(platform):
    with run_gateway(platform) as uri, flight.connect(uri) as client:
        yield client


@pytest.fixture
def options(platform):
    return build_options(platform.get_credentials("lab").token)


@pytest.fixture
def info(gateway, options, lab, array_name):
    lab.write_shards(array_name, [EVENTS[:5000], EVENTS[:0], EVENTS[5000:]])
    return gateway.get_flight_info(flight.FlightDescriptor.for_path(array_name), options)


def test_each_shard_is_one_endpoint(gateway, options, info):
    shards = read_endpoints(gateway, info, options)
    assert [len(shard) for shard in shards] == [5000, 0, 15_000]
    assert pa.concat_tables(shards).to_pydict() == EVENTS.to_pydict()
    assert (info.schema, info.total_records) == (EVENTS.schema, 20_000)
    assert gateway.get_schema(info.descriptor, options).schema == EVENTS.schema
    assert info.descriptor in [item.descriptor for item in gateway.list_flights(options=options)]


def test_command_descriptor_filters_and_projects(gateway, options, info, array_name):
    command = {"name": array_name, "columns": ["site", "value"], "where": "is_alarm"}
    descriptor = flight.FlightDescriptor.for_command(json.dumps(command))
    info = gateway.get_flight_info(descriptor, options)
    expected = EVENTS.filter(pc.field("is_alarm")).select(["site", "value"])
    assert pa.concat_tables(read_endpoints(gateway, info, options)) == expected
    assert info.schema == expected.schema


def test_ticket_never_returns_rows_of_a_later_version(gateway, options, info, lab, array_name):
    lab.write(array_name, EVENTS[-30:], mode="replace")
    try:
        shard = gateway.do_get(info.endpoints[0].ticket, options).read_all()
    except KeyError as error:
        assert "version" in str(error)
    else:
        assert shard["event_id"] == EVENTS["event_id"][:5000]


def test_calls_use_the_callers_credentials(gateway, info, lab, array_name):
    with pytest.raises(flight.FlightUnauthenticatedError):
        read_endpoints(gateway, info, None)
    with pytest.raises(flight.FlightUnauthorizedError):
        read_endpoints(gateway, info, build_options("admin.invalid"))
    user = f"reader_{array_name}"
    header = gateway.authenticate_basic_token(user, lab.create_user(user))
    options = flight.FlightCallOptions(headers=[header])
    with pytest.raises(flight.FlightUnauthorizedError):
        read_endpoints(gateway, info, options)

    lab.grant_access("read", array_name, user=user)
    assert sum(map(len, read_endpoints(gateway, info, options))) == len(EVENTS)


def test_invalid_requests_name_their_cause(gateway, options):
    with pytest.raises(KeyError, match="absent") as not_found:
        gateway.get_flight_info(flight.FlightDescriptor.for_path("absent"), options)
    with pytest.raises(pa.ArrowInvalid, match="invalid ShardTicket") as invalid:
        gateway.do_get(flight.Ticket(b"{}"), options).read_all()
    for error in (not_found.value, invalid.value):
        assert "Traceback" not in str(error) and "flight_gateway.py" not in str(error)


def test_gateway_serves_over_tls(platform, options, info, tmp_path):
    authority = ClusterAuthority.create("gateway", tmp_path)
    files = authority.issue_etcd_certificate(0, ["127.0.0.1"])
    with (
        run_gateway(platform, "--tls", files.certificate_file, files.key_file) as uri,
        flight.connect(uri, tls_root_certs=authority.ca_certificate) as client,
    ):
        assert uri.startswith("grpc+tls://")
        assert sum(map(len, read_endpoints(client, info, options))) == len(EVENTS)
