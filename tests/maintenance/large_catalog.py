"""Preloaded into nodes: a few arrays count as many, and each COLLECT request is logged."""

import logging

from shardwire.arrays import records
from shardwire.maintenance.collector import Collector
from shardwire.management import worker
from shardwire.monitoring import overview

collect_garbage = Collector.collect_garbage


def log_and_collect(collector, request):
    logging.getLogger(__name__).warning("collecting %d references", len(request.references))
    return collect_garbage(collector, request)


Collector.collect_garbage = log_and_collect
records.MAX_LISTED_NAME_COUNT = 5
worker._LARGE_STORE_OBJECT_COUNT = 5
overview._PARTIAL_ARRAY_COUNT = 3
