"""The block store: immutable objects in shared memory that outlives the process."""

from shardwire.store.block_store import BlockStore
from shardwire.store.budget import Usage
from shardwire.store.objects import Allocation, ObjectInfo, StoredObject

__all__ = ["Allocation", "BlockStore", "ObjectInfo", "StoredObject", "Usage"]
