"""Endpoints for users, tokens, grants and the audit log."""

from datetime import datetime
from typing import Annotated, Any

from msgspec import Meta, Struct

from shardwire.rpc.credentials import CREDENTIAL_ID_PATTERN
from shardwire.rpc.endpoint import Access, Empty, Endpoint, JobIdentity
from shardwire.rpc.protocol import TokenMessage
from shardwire.security.principals import Grant, Principal, PrincipalKind

# A process reuses a principal's record for this long after it began to read it. Every change
# waits this long before it is acknowledged, so it is then in effect on both ports of every node.
PRINCIPAL_CACHE_SECONDS = 0.5

RequestId = Annotated[str, Meta(min_length=1, max_length=64)]


class TokenRequest(Struct, frozen=True):
    """The client generates the token, so that a retry names the same one."""

    request_id: RequestId
    user: str
    token_hash: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class RevokeTokenRequest(Struct, frozen=True):
    request_id: RequestId
    user: str
    token_id: str


class RevokeCredentialRequest(Struct, frozen=True):
    request_id: RequestId
    cluster: str
    credential_id: Annotated[str, Meta(pattern=CREDENTIAL_ID_PATTERN)]


class DropUserRequest(Struct, frozen=True):
    request_id: RequestId
    user: str


class GrantRequest(Struct, frozen=True):
    request_id: RequestId
    kind: PrincipalKind
    name: str
    grant: Grant


class ReadGrantRequest(Struct, frozen=True):
    cluster: str
    array: str
    # Answer from the node's replica of the grants, without waiting for the catalog.
    use_replica: bool = False
    job: JobIdentity | None = None


class PrincipalInfo(Struct, frozen=True):
    kind: PrincipalKind
    name: str
    token_ids: tuple[str, ...]
    grants: tuple[Grant, ...]


class PrincipalList(Struct, frozen=True):
    principals: list[PrincipalInfo]


class PrincipalRecord(Struct, frozen=True):
    revision: int
    principal: Principal


class PrincipalRecords(Struct, frozen=True):
    records: list[PrincipalRecord]


class AuditEvent(Struct, frozen=True):
    time: datetime
    node: int
    kind: PrincipalKind
    name: str
    action: str
    array: str | None
    details: dict[str, Any]


class AuditRequest(Struct, frozen=True):
    array: str | None = None
    name: str | None = None
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 100


class AuditPageRequest(AuditRequest, frozen=True):
    # The `start_offset` of the previous page, or None for the end of the log.
    stop_offset: int | None = None


class AuditPage(Struct, frozen=True):
    events: list[AuditEvent]
    start_offset: int


class AuditReport(Struct, frozen=True):
    """The latest matching events, oldest first. Those on `unreachable_nodes` are missing."""

    events: list[AuditEvent]
    unreachable_nodes: tuple[int, ...] = ()


CREATE_USER = Endpoint("create_user", TokenRequest, Empty, Access.USER)
DROP_USER = Endpoint("drop_user", DropUserRequest, Empty, Access.USER)
CREATE_TOKEN = Endpoint("create_token", TokenRequest, Empty, Access.USER)
REVOKE_TOKEN = Endpoint("revoke_token", RevokeTokenRequest, Empty, Access.USER)
REVOKE_CREDENTIAL = Endpoint(
    "revoke_credential", RevokeCredentialRequest, Empty, Access.USER | Access.PEER
)
GRANT_ACCESS = Endpoint("grant_access", GrantRequest, Empty, Access.USER)
REVOKE_ACCESS = Endpoint("revoke_access", GrantRequest, Empty, Access.USER)
LIST_PRINCIPALS = Endpoint("list_principals", Empty, PrincipalList, Access.USER)
READ_AUDIT_LOG = Endpoint("read_audit_log", AuditRequest, AuditReport, Access.USER)
READ_NODE_AUDIT_LOG = Endpoint("read_node_audit_log", AuditPageRequest, AuditPage, Access.NODE)
STORE_PRINCIPALS = Endpoint("store_principals", PrincipalRecords, Empty, Access.NODE)
FETCH_PRINCIPALS = Endpoint("fetch_principals", Empty, PrincipalRecords, Access.NODE)
VERIFY_READ_GRANT = Endpoint("verify_read_grant", ReadGrantRequest, Empty, Access.NODE)
VERIFY_TOKEN = Endpoint("verify_token", TokenMessage, Principal, Access.NODE)
