"""Array lookups on behalf of a user, which reveal only the names that the user may read."""

from shardwire.arrays import records
from shardwire.context import ControlContext
from shardwire.errors import ArrayNotFoundError
from shardwire.limits import suggest_name, validate_name
from shardwire.model import Version
from shardwire.rpc.endpoint import Caller
from shardwire.security.principals import Permission


async def authorize_array(
    context: ControlContext, caller: Caller, permission: Permission, array: str
) -> None:
    validate_name("array", array)
    await context.authorizer.require(caller, permission, array)


async def list_readable_arrays(context: ControlContext, caller: Caller) -> list[str]:
    names = await records.list_array_names(context.catalog)
    return [name for name in names if await context.authorizer.is_allowed(caller, "read", name)]


async def load_current_version(context: ControlContext, caller: Caller, array: str) -> Version:
    version = (await records.load_array(context.catalog, array)).version
    if version is None:
        raise await build_not_found_error(context, caller, array)
    return version


async def build_not_found_error(
    context: ControlContext, caller: Caller, array: str
) -> ArrayNotFoundError:
    suggestion = suggest_name(array, await list_readable_arrays(context, caller))
    return ArrayNotFoundError(f"array {array!r} does not exist{suggestion}")
