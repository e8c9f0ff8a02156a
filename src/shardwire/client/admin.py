"""Client commands for users, tokens, grants and the audit log.

A change is in effect on every node when its call returns.
"""

from shardwire.client.arguments import build_message, convert_argument
from shardwire.client.session import Session
from shardwire.errors import InvalidRequestError
from shardwire.limits import validate_name
from shardwire.model.metadata import generate_id
from shardwire.rpc.endpoint import Empty, Endpoint
from shardwire.security import messages
from shardwire.security.messages import AuditReport, GrantRequest, PrincipalInfo, TokenRequest
from shardwire.security.principals import Grant, Permission
from shardwire.security.tokens import generate_token, hash_token


class AdminCommands:
    _session: Session

    def create_user(self, user: str) -> str:
        """Create a user without grants and return its token, which cannot be retrieved later."""
        return self._add_token(messages.CREATE_USER, user)

    def drop_user(self, user: str) -> None:
        """Remove a user with all of its tokens and grants."""
        request = messages.DropUserRequest(generate_id(), user)
        self._session.control.call(messages.DROP_USER, request, is_mutation=True)

    def create_token(self, user: str) -> str:
        """Return an additional token for `user`."""
        return self._add_token(messages.CREATE_TOKEN, user)

    def revoke_token(self, user: str, token_id: str) -> None:
        """Revoke one of the token IDs that `list_principals` returns for `user`, oldest first."""
        request = messages.RevokeTokenRequest(generate_id(), user, token_id)
        self._session.control.call(messages.REVOKE_TOKEN, request, is_mutation=True)

    def grant_access(
        self,
        permission: Permission,
        pattern: str,
        *,
        user: str | None = None,
        cluster: str | None = None,
    ) -> None:
        """Grant a user or a trusted cluster access. `pattern` is a name, or a prefix and "*"."""
        request = _build_grant_request(permission, pattern, user, cluster)
        self._session.control.call(messages.GRANT_ACCESS, request, is_mutation=True)

    def revoke_access(
        self,
        permission: Permission,
        pattern: str,
        *,
        user: str | None = None,
        cluster: str | None = None,
    ) -> None:
        """Remove the grant that has exactly this permission and pattern."""
        request = _build_grant_request(permission, pattern, user, cluster)
        self._session.control.call(messages.REVOKE_ACCESS, request, is_mutation=True)

    def revoke_credential(self, cluster: str, credential_id: str) -> None:
        """Refuse the jobs that use one credential of the team `cluster`, also running ones."""
        request = build_message(
            messages.RevokeCredentialRequest,
            request_id=generate_id(),
            cluster=cluster,
            credential_id=credential_id,
        )
        self._session.control.call(messages.REVOKE_CREDENTIAL, request, is_mutation=True)

    def list_principals(self) -> list[PrincipalInfo]:
        """Return all users and trusted clusters to a cluster admin, otherwise only the caller."""
        return self._session.control.call(messages.LIST_PRINCIPALS, Empty()).principals

    def read_audit_log(
        self, *, array: str | None = None, name: str | None = None, limit: int = 100
    ) -> AuditReport:
        """Return the latest events of all nodes. `name` selects one user or cluster."""
        request = build_message(messages.AuditRequest, array=array, name=name, limit=limit)
        return self._session.control.call(messages.READ_AUDIT_LOG, request)

    def _add_token(self, endpoint: Endpoint[TokenRequest, Empty], user: str) -> str:
        validate_name("user", user)
        token = generate_token(user)
        request = TokenRequest(generate_id(), user, hash_token(token))
        self._session.control.call(endpoint, request, is_mutation=True)
        return token


def _build_grant_request(
    permission: Permission, pattern: str, user: str | None, cluster: str | None
) -> GrantRequest:
    grant = Grant(permission, convert_argument("pattern", pattern, str))
    if user is not None and cluster is None:
        return GrantRequest(generate_id(), "user", user, grant)
    if cluster is not None and user is None:
        return GrantRequest(generate_id(), "cluster", cluster, grant)
    raise InvalidRequestError(f"pass exactly one of user and cluster, got {user=}, {cluster=}")
