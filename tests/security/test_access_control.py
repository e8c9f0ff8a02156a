import stat
import uuid
from pathlib import Path

import pyarrow as pa
import pytest

from shardwire.arrays.messages import OPEN_READ, OpenReadRequest
from shardwire.errors import ArrayNotFoundError, InvalidRequestError, PermissionDeniedError
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.scan.messages import COUNT_SHARD, CountRequest
from shardwire.security.messages import GRANT_ACCESS, GrantRequest
from shardwire.security.principals import Grant
from tests.rpc.servers import wait_until

TABLE = pa.table({"value": range(10)})


@pytest.fixture
def user():
    return f"user_{uuid.uuid4().hex[:8]}"


@pytest.fixture
def credentials(mother, user, get_credentials):
    return get_credentials(mother.create_user(user))


@pytest.fixture
def client(platform, credentials):
    return platform.connect("mother", credentials=credentials)


def open_count_request(caller, array):
    plan = caller.call(OPEN_READ, OpenReadRequest(array, where="value > 5"))
    return CountRequest(plan.ticket, plan.shards[0])


@pytest.mark.parametrize(
    ("grant", "permission", "target", "expected"),
    [
        (Grant("read", "events"), "read", "events", True),
        (Grant("read", "events"), "read", "events2", False),
        (Grant("read", "events"), "write", "events", False),
        (Grant("write", "team.*"), "read", "team.events", True),
        (Grant("write", "team.*"), "write", "teams", False),
        (Grant("write", "*"), "admin", "events", False),
        (Grant("admin", "team.*"), "admin", "team.a*", True),
        (Grant("admin", "team.*"), "admin", "team*", False),
        (Grant("admin", "team"), "admin", "team*", False),
        (Grant("admin", "t*"), "admin", "*", False),
    ],
)
def test_grant_coverage(grant, permission, target, expected):
    assert grant.allows(permission, target) is expected


def test_user_can_do_exactly_what_was_granted(mother, client, user, array_name):
    mother.write(array_name, TABLE)
    mother.write(f"{user}_events", TABLE)
    mother.grant_access("read", array_name, user=user)
    mother.grant_access("admin", f"{user}.*", user=user)

    assert client.list_arrays() == [array_name]
    with pytest.raises(ArrayNotFoundError) as caught:
        client.describe(f"{user}.events")
    assert f"{user}_events" not in str(caught.value)
    client.pull("mother", array_name, name=f"{user}.copy").wait()
    client.write(f"{user}.copy", TABLE, mode="append")
    assert client.read(f"{user}.copy").read_all() == pa.concat_tables([TABLE, TABLE])
    client.grant_access("read", f"{user}.copy", cluster="lab")
    for forbidden in (
        lambda: client.write(array_name, TABLE, mode="append"),
        lambda: client.delete(array_name, where="value > 1"),
        lambda: client.drop(array_name),
        lambda: client.query(f"SELECT * FROM {user}_events"),
        lambda: client.pull("mother", f"{user}_events", name=f"{user}.second"),
        lambda: client.grant_access("read", "*", user=user),
        lambda: client.create_token("admin"),
    ):
        with pytest.raises(PermissionDeniedError, match=user):
            forbidden()


def test_revoked_token_fails_at_once_on_open_connections(
    mother, user, credentials, open_caller, array_name
):
    mother.write(array_name, TABLE)
    mother.grant_access("read", array_name, user=user)
    caller = open_caller(credentials)
    request = open_count_request(caller, array_name)
    caller.call(COUNT_SHARD, request)

    mother.drop_user(user)

    with pytest.raises(PermissionDeniedError, match="revoked"):
        caller.call(COUNT_SHARD, request)
    with pytest.raises(PermissionDeniedError, match="revoked"):
        open_count_request(caller, array_name)


def test_ticket_ends_with_its_grant(mother, user, credentials, open_caller, array_name):
    mother.write(array_name, TABLE)
    mother.grant_access("read", array_name, user=user)
    caller = open_caller(credentials)
    request = open_count_request(caller, array_name)
    caller.call(COUNT_SHARD, request)

    mother.revoke_access("read", array_name, user=user)

    with pytest.raises(PermissionDeniedError, match="no read grant"):
        wait_until(lambda: not caller.call(COUNT_SHARD, request))
    with pytest.raises(PermissionDeniedError, match="no read grant"):
        caller.call(COUNT_SHARD, request)
    mother.grant_access("read", array_name, user=user)
    assert caller.call(COUNT_SHARD, request)


def test_ticket_covers_only_its_holder_rows_and_array(platform, mother, open_caller, array_name):
    admin = open_caller(platform.get_credentials("mother"))
    peer = open_caller(NodeCredentials(platform.get_node("lab", 0).config))
    for name in (array_name, f"{array_name}_other"):
        mother.write(name, TABLE)
    request = open_count_request(admin, array_name)
    other_request = open_count_request(admin, f"{array_name}_other")

    for caller, ticket, shard in (
        (peer, request.ticket, request.shard),
        (admin, request.ticket.replace(b"value > 5", b"value > 0"), request.shard),
        (admin, request.ticket, other_request.shard),
    ):
        with pytest.raises(PermissionDeniedError):
            caller.call(COUNT_SHARD, CountRequest(ticket, shard))


def test_cluster_pulls_only_granted_arrays(platform, mother, array_name):
    destination = platform.connect("ungranted")
    mother.write(array_name, TABLE)
    with pytest.raises(PermissionDeniedError, match="cluster 'ungranted' has no read grant"):
        destination.pull("mother", array_name)
    assert destination.list_transfers() == []

    mother.grant_access("read", array_name, cluster="ungranted")
    destination.pull("mother", array_name).wait()
    assert destination.read(array_name).read_all() == TABLE


def test_only_owner_or_admin_joins_or_cancels_a_transfer(mother, client, user, array_name):
    mother.write(array_name, TABLE)
    mother.grant_access("write", "*", user=user)

    def start_pull(puller, suffix):
        name = f"{array_name}_{suffix}"
        return puller.pull("mother", array_name, name=name, transfer_id=name)

    transfer = start_pull(mother, "admin")
    with pytest.raises(PermissionDeniedError, match="owner"):
        start_pull(client, "admin")
    with pytest.raises(PermissionDeniedError, match="owner"):
        client.get_transfer(transfer.id).cancel()
    start_pull(client, "user")
    assert start_pull(mother, "user").wait().state == transfer.wait().state == "committed"


def test_delayed_retry_does_not_restore_a_revoked_grant(
    platform, mother, client, user, open_caller
):
    admin = open_caller(platform.get_credentials("mother"))
    request = GrantRequest("request", "user", user, Grant("read", "*"))
    admin.call(GRANT_ACCESS, request)
    mother.revoke_access("read", "*", user=user)
    admin.call(GRANT_ACCESS, request)
    assert [(item.name, item.grants) for item in client.list_principals()] == [(user, ())]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda client: client.create_user("admin"), "already exists"),
        (lambda client: client.create_user("lab"), "name of a cluster"),
        (lambda client: client.create_user("a/b"), "invalid user name"),
        (lambda client: client.drop_user("admin"), "must keep"),
        (lambda client: client.revoke_access("admin", "*", user="admin"), "must keep"),
        (lambda client: client.revoke_access("read", "events", cluster="lab"), "its grants are"),
        (lambda client: client.revoke_token("admin", "0"), "unknown token ID"),
        (lambda client: client.grant_access("read", "*", user="admn"), "did you mean 'admin'"),
        (lambda client: client.grant_access("read", "*", cluster="lap"), "did you mean 'lab'"),
        (lambda client: client.grant_access("reed", "*", user="admin"), "did you mean 'read'"),
        (lambda client: client.grant_access("read", "a*b", user="admin"), "invalid array name"),
        (lambda client: client.grant_access("write", "*", cluster="lab"), "only 'read'"),
        (lambda client: client.grant_access("read", "*"), "exactly one"),
    ],
)
def test_invalid_change_names_its_cause(mother, change, message):
    with pytest.raises(InvalidRequestError, match=message):
        change(mother)


def test_audit_log_names_who_pulled_changed_and_dropped(mother, lab, client, user, array_name):
    mother.write(array_name, TABLE)
    mother.update(array_name, {"value": "value + 1"})
    lab.pull("mother", array_name, where="value > 5").wait()
    wait_until(lambda: mother.read_audit_log(array=array_name).events[-1].action == "finish_send")
    with pytest.raises(PermissionDeniedError):
        client.drop(array_name)
    mother.drop(array_name)

    events = mother.read_audit_log(array=array_name).events
    assert [(event.name, event.action) for event in events] == [
        ("admin", "write"),
        ("admin", "update"),
        ("lab", "send"),
        ("lab", "finish_send"),
        (user, "denied"),
        ("admin", "drop"),
    ]
    assert events[2].details["where"] == "value > 5"
    assert mother.read_audit_log(array=array_name, limit=2).events == events[-2:]
    [pull] = lab.read_audit_log(array=array_name).events
    assert (pull.name, pull.action) == ("admin", "pull")


def test_secrets_and_memory_are_private(platform, client, credentials):
    client.list_arrays()
    for node in platform.list_nodes("mother"):
        config = node.config
        secret_files = [Path(config.credentials.key_file), Path(config.credentials.secret_file)]
        state_files = [path for path in Path(config.state_directory).rglob("*") if path.is_file()]
        for path in (*secret_files, Path(config.store_directory), Path(config.state_directory)):
            assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path
        logs = node.read_log() + "".join(p.read_text() for p in state_files if p.suffix == ".jsonl")
        for secret in (credentials.token, *(path.read_text() for path in secret_files)):
            assert secret not in logs + repr(credentials) + repr(config)
