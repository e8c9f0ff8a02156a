"""Control endpoints that authorize a statement, choose its version and hand it to the worker."""

import time
from functools import partial

from msgspec.structs import replace

from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.messages import Receipt
from shardwire.arrays.mutations import register_mutation
from shardwire.context import ControlContext
from shardwire.errors import (
    InvalidRequestError,
)
from shardwire.query import messages
from shardwire.query.dispatch import pin_if_slow, run_parser, scan_version
from shardwire.query.mutation_change import MutationChange
from shardwire.query.statement import get_array_name, parse_select
from shardwire.rpc.endpoint import Caller
from shardwire.statement_time import bind_time


async def _run_query(
    context: ControlContext, request: messages.QueryRequest, caller: Caller
) -> messages.ResultReference:
    request = replace(request, sql=bind_time(request.sql, time.time()))
    select = await run_parser(partial(parse_select, request.sql), len(request.sql))
    array = get_array_name(select)
    await authorize_array(context, caller, "read", array)
    version = await load_current_version(context, caller, array)
    message = messages.RunQueryRequest(request, caller.name, version)
    with pin_if_slow(context, version, holder=caller.name):
        return await scan_version(context, version, messages.RUN_QUERY, message, request.timeout)


async def _run_mutation(
    context: ControlContext, is_delete: bool, request: messages.MutateRequest
) -> Receipt:
    if is_delete != (request.mutation.assignments is None):
        raise InvalidRequestError("an update needs assignments, and a delete takes none")

    request = replace(request, mutation=_bind_mutation(request.mutation, time.time()))
    change = MutationChange(context, request)
    return await get_commit_queue(context).commit_change(
        request, change.build_change, change.prepare_change
    )


def _bind_mutation(mutation: messages.Mutation, unix_seconds: float) -> messages.Mutation:
    assignments = mutation.assignments and tuple(
        (column, bind_time(text, unix_seconds)) for column, text in mutation.assignments
    )
    return messages.Mutation(bind_time(mutation.where, unix_seconds), assignments)


def register_control(context: ControlContext) -> None:
    context.server.register(messages.QUERY, partial(_run_query, context), may_speculate=True)
    register_mutation(context, messages.UPDATE, partial(_run_mutation, context, False))
    register_mutation(context, messages.DELETE, partial(_run_mutation, context, True))
