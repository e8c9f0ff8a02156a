"""Preloaded into the template process: what every fork server loads, before any injected fault."""

import gc
import importlib
import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"
importlib.import_module("shardwire.node.main")
importlib.import_module("shardwire.encoding").warm_up()
gc.collect()
gc.freeze()
