"""Calls every endpoint with each kind of insufficient credentials, then with malformed requests."""

import random
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from shardwire.arrays import messages as arrays
from shardwire.errors import PermissionDeniedError, ShardwireError
from shardwire.model.schema import serialize_schema
from shardwire.query import messages as query
from shardwire.rpc.endpoint import Access
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.scan import messages as scan
from tests.security.endpoints import (
    RequestGenerator,
    get_declared_endpoints,
    get_registered_ports,
)

ARRAY = "confidential"
TABLE = pa.table({"value": np.random.default_rng(1).random(50_000)})

# Only the cluster's own nodes may call these.
NODE_ONLY = [
    "arrays.check_store",
    "arrays.extend_shard",
    "arrays.merge_shards",
    "discard_links",
    "load_counts",
    "save_counts",
    "backups.begin",
    "backups.check_group",
    "backups.check_objects",
    "backups.find_bases",
    "backups.get_registration",
    "backups.list_directory",
    "backups.load_objects",
    "backups.load_shard",
    "backups.measure_shard",
    "backups.read_object",
    "backups.read_record",
    "backups.remove",
    "backups.remove_records",
    "backups.save_objects",
    "backups.save_shard",
    "backups.write_record",
    "cluster.collect_usage",
    "cluster.relay_calls",
    "cluster.get_recovery_evidence",
    "cluster.get_worker_usage",
    "cluster.get_catalog_report",
    "cluster.get_own_address",
    "cluster.get_release",
    "cluster.ping",
    "cluster.ping_worker",
    "cluster.probe_node",
    "cluster.require_links",
    "cluster.refresh_node",
    "cluster.register_member",
    "cluster.report_catalog_loss",
    "cluster.restore_catalog",
    "cluster.save_checkpoint",
    "cluster.store_commit",
    "cluster.witness_revision",
    "compaction.audit_arrays",
    "compaction.plan_runs",
    "compaction.replace_runs",
    "compaction.rewrite_runs",
    "count_extents",
    "probe_worker",
    "digest_intervals",
    "fetch_principals",
    "get_capacity",
    "keys.get",
    "keys.resend",
    "get_live_statuses",
    "list_coordinated",
    "losses.check_shard",
    "losses.copy_staged",
    "losses.list_absent",
    "losses.remove_ranges",
    "maintenance.collect",
    "maintenance.copy_objects",
    "maintenance.describe_sharing",
    "maintenance.get_state",
    "maintenance.list_deficits",
    "fetch_fragments",
    "fetch_object",
    "locate_partitions",
    "measure_buckets",
    "sample_extents",
    "choose_buckets",
    "maintenance.measure_shard",
    "maintenance.rebase",
    "maintenance.relocate",
    "maintenance.replace_shards",
    "maintenance.wait_for_store",
    "manifests.read",
    "manifests.read_holdings",
    "manifests.write",
    "poll_receiver",
    "query.cancel_scan",
    "query.derive_extent",
    "query.mutate_shard",
    "query.mutate_extents",
    "query.query_extents",
    "query.query_shard",
    "query.query_share",
    "query.run_mutation",
    "query.run_query",
    "read_node_audit_log",
    "relay_count_shard",
    "relay_keys.release",
    "relay_keys.stage",
    "relay_list_queue",
    "relay_locate_spans",
    "relay_pin_snapshot",
    "relay_sample_shard",
    "relay_unpin_snapshot",
    "assemble_shard",
    "assign_stripes",
    "list_stripe_extents",
    "reserve_transfer",
    "reuse.adopt_links",
    "reuse.link_extents",
    "reuse.list_probes",
    "reuse.match_shard",
    "revoke_ticket",
    "store_principals",
    "tags.measure",
    "tags.select",
    "verify_read_grant",
    "verify_token",
]
# These need a grant, ownership or a ticket.
AUTHORIZED = [
    "arrays.abort_intent",
    "arrays.describe",
    "arrays.discard_extent",
    "arrays.list_tags",
    "arrays.move_extent",
    "arrays.open_intent",
    "arrays.open_read",
    "arrays.open_write",
    "arrays.pin_read",
    "arrays.put_extent",
    "arrays.renew_intent",
    "arrays.save_shard",
    "arrays.summarize_pins",
    "backups.create",
    "backups.delete",
    "backups.restore",
    "backups.verify",
    "cancel_outbound",
    "cancel_transfer",
    "cluster.drain_node",
    "cluster.recover_catalog",
    "cluster.remove_node",
    "count_shard",
    "count_shards",
    "create_token",
    "create_user",
    "drop_user",
    "fetch_chunk",
    "probe_link",
    "get_pull",
    "get_transfer",
    "grant_access",
    "keys.put",
    "keys.release",
    "keys.retain",
    "keys.stage",
    "limit_destination",
    "list_outbound",
    "locate_spans",
    "losses.delete_lost_rows",
    "pin_snapshot",
    "plan_pull",
    "query.fetch_result",
    "query.open_rows",
    "query.select",
    "query.stage_result",
    "read_audit_log",
    "revoke_access",
    "revoke_credential",
    "release_job",
    "revoke_token",
    "sample_shard",
    "source.describe",
    # Fuzzing runs these last, because they can change the array.
    "query.update",
    "query.delete",
    "query.upsert",
    "query.keys.delete",
    "query.add_columns",
    "query.alter_column",
    "query.drop_columns",
    "pull",
    "arrays.inline.write",
    "arrays.write",
    "arrays.create_tag",
    "arrays.delete_tag",
    "arrays.rename",
    "arrays.drop",
]
# These answer any user, and omit what that user may not see.
ANY_USER = [
    "/",
    "/health",
    "/metrics",
    "/overview.json",
    "/status.css",
    "/status.js",
    "arrays.close_read",
    "arrays.list",
    "arrays.renew_lease",
    "authenticate",
    "backups.list",
    "cluster.get_status",
    "list_addresses",
    "list_principals",
    "list_transfers",
    "source.list",
]
# A cluster can release its own pins after it has lost its grant. prepare_pull then does nothing.
ANY_PEER = ["arrays.list", "authenticate", "list_queue", "prepare_pull", "unpin_snapshot"]
ALL_NAMES = list(dict.fromkeys(NODE_ONLY + AUTHORIZED + ANY_USER + ANY_PEER))


@pytest.fixture(scope="module")
def endpoints():
    return get_declared_endpoints()


@pytest.fixture(scope="module")
def admin(platform, open_caller):
    return open_caller(platform.get_credentials("mother"))


@pytest.fixture(scope="module")
def callers(platform, mother, get_credentials, open_caller):
    revoked_token = mother.create_user("revoked")
    mother.grant_access("admin", "*", user="revoked")
    [principal] = [item for item in mother.list_principals() if item.name == "revoked"]
    mother.revoke_token("revoked", principal.token_ids[0])
    return {
        "no credentials": open_caller(get_credentials(None)),
        "revoked token": open_caller(get_credentials(revoked_token)),
        "other user": open_caller(get_credentials(mother.create_user("other"))),
        "ungranted cluster": open_caller(NodeCredentials(platform.get_node("ungranted", 0).config)),
    }


def create_resources(mother, admin, array):
    """Return a function from an endpoint to field values that name the admin's real resources."""
    mother.write(array, TABLE)
    transfer = mother.pull("mother", array, name=f"{array}_copy")
    transfer.wait()
    sql, schema = f"SELECT * FROM {array}", serialize_schema(TABLE.schema)
    read = admin.call(arrays.OPEN_READ, arrays.OpenReadRequest(array))
    count = admin.call(scan.COUNT_SHARD, scan.CountRequest(read.ticket, read.shards[0]))
    while not count.is_complete:
        count = admin.call(scan.COUNT_SHARD, scan.CountRequest(read.ticket, read.shards[0]))

    def get_field_values(endpoint):
        if array not in mother.list_arrays():
            # A fuzzed request has renamed it.
            mother.write(array, TABLE)
        # Query results and intents expire, so each endpoint gets new ones.
        result = admin.call(query.QUERY, query.QueryRequest(sql))
        write = admin.call(arrays.OPEN_WRITE, arrays.OpenWriteRequest(array, "replace", schema, 2))
        return {
            **dict.fromkeys(["array", "source_array", "name", "pattern"], array),
            "source_cluster": "mother",
            "cluster": "ungranted",
            "transfer_id": transfer.id,
            "sql": sql,
            "schema": schema,
            "token_hash": "0" * 64,
            "credential_id": "1-" + "0" * 16,
            "digest": "0" * 64 if endpoint.name.startswith("keys.") else b"digest",
            "version_id": read.version_id,
            "intent_id": write.intent.intent_id,
            "ticket": write.ticket if endpoint.name.startswith("arrays.") else read.ticket,
            "shard": read.shards[0],
            "other_shards": (read.shards[0],),
            "extent_id": count.pieces[0].rows.extent_id,
            "tag": count.pieces[0].rows.tag,
            "result_id": result.result_id,
        }

    return get_field_values


@pytest.fixture(scope="module")
def get_field_values(mother, admin):
    return create_resources(mother, admin, ARRAY)


def test_table_lists_every_registered_endpoint(platform):
    assert sorted(ALL_NAMES) == sorted(get_registered_ports(platform.get_node("mother", 0)))


@pytest.mark.parametrize("name", ALL_NAMES)
def test_insufficient_credentials_are_denied(name, endpoints, admin, callers, get_field_values):
    request = {}
    if name in NODE_ONLY:
        callers = callers | {"admin": admin}
    elif name in endpoints:
        generator = RequestGenerator(get_field_values(endpoints[name]))
        request = generator.generate_request(endpoints[name])

    responses = {}
    for label, caller in callers.items():
        with suppress(PermissionDeniedError):
            responses[label] = (
                caller.call(endpoints[name], request)
                if name in endpoints
                else caller.get_page(name)
            )

    expected = ["other user"] * (name in ANY_USER) + ["ungranted cluster"] * (name in ANY_PEER)
    assert list(responses) == expected
    assert ARRAY not in repr(responses)


@pytest.mark.parametrize("seed", [1])
def test_fuzzed_requests_cause_no_internal_error(
    platform, mother, admin, open_caller, endpoints, seed
):
    get_field_values = create_resources(mother, admin, f"fuzzed_{seed}")
    peer = open_caller(NodeCredentials(platform.get_node("lab", 0).config))
    internal_errors = {}
    for name in [*ANY_PEER, "arrays.close_read", *AUTHORIZED]:
        # A valid drain request would remove a node that the other tests use.
        if name == "cluster.drain_node":
            continue
        endpoint = endpoints[name]
        caller = admin if Access.USER in endpoint.access else peer
        choose = random.Random(f"{seed} {name}").choice
        generator = RequestGenerator(get_field_values(endpoint), choose)
        for _ in range(40):
            request = generator.generate_request(endpoint)
            try:
                caller.call(endpoint, request)
            except ShardwireError as error:
                if "internal error" in str(error) or "timed out" in str(error):
                    internal_errors[str(error)[:200]] = request

    assert list(internal_errors) == []
    mother.write(f"after_fuzzing_{seed}", TABLE)
    assert mother.read(f"after_fuzzing_{seed}").read_all() == TABLE
