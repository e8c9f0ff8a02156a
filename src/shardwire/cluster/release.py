"""The release that this process runs."""

import importlib.metadata

import shardwire
from shardwire.cluster.messages import Release

OWN_RELEASE = Release(shardwire.__version__, importlib.metadata.version("tzdata"))
