"""Lists and describes the arrays that this cluster may pull from another one."""

import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays import messages
from shardwire.arrays.categories import remove_categories
from shardwire.arrays.read_service import ReadService
from shardwire.context import ControlContext
from shardwire.maintenance.losses.control import describe_array
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.rpc.endpoint import Caller, Empty
from shardwire.transfer.source_client import get_source_client


def _remove_values(version: messages.DescribedVersion) -> messages.DescribedVersion:
    """Remove what derives from row values: bounds, recorded dictionaries and the keys' digest."""
    schema = deserialize_schema(version.schema)
    fields = map(remove_categories, schema)
    return replace(
        version,
        schema=serialize_schema(pa.schema(fields, schema.metadata)),
        shards=tuple(replace(shard, bounds=()) for shard in version.shards),
        key_digest=None,
    )


def register_control(context: ControlContext) -> None:
    # A node may read all of its own cluster, so there the user's grants must apply instead.
    reads = ReadService(context)

    async def list_arrays(request: messages.SourceRequest, caller: Caller) -> messages.ArrayNames:
        if request.source_cluster == context.config.cluster:
            return await reads.list_arrays(Empty(), caller)
        source = get_source_client(context, request.source_cluster)
        return await source.call_any_node(messages.LIST_ARRAYS, Empty())

    async def describe_source_array(
        request: messages.SourceArrayRequest, caller: Caller
    ) -> messages.DescribedVersion:
        query = messages.DescribeRequest(request.array, request.version_name)
        if request.source_cluster == context.config.cluster:
            return await describe_array(context, query, caller)
        source = get_source_client(context, request.source_cluster)
        version = await source.call_any_node(messages.DESCRIBE_ARRAY, query)
        # The source has checked this cluster's grant. The user may have none.
        return _remove_values(version)

    context.server.register(messages.LIST_SOURCE_ARRAYS, list_arrays)
    context.server.register(messages.DESCRIBE_SOURCE_ARRAY, describe_source_array)
