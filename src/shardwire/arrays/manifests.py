"""The former location of shardwire.manifest.storage."""

from shardwire.manifest.storage import is_responsive, load_manifest, save_manifest

__all__ = ["is_responsive", "load_manifest", "save_manifest"]
